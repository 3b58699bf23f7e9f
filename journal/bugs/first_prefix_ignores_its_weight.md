# The first prefix ignored its weight

**Found by** an independent model-run test of search answers.

**Symptom** `Kühl* Stör*` and `Stör* Kühl*` ranked differently, and differed from their explanations.

**Cause** `scorePrefixes` took the first prefix's scores as the sums without multiplying them.

**Fix** It multiplies them. The bounds stay valid, since no weight exceeds 1.

**Test** `search.TestScoreWithoutBoostsIsTheSumOfItsExplanation`, `search.TestOrderOfOperandsChangesNoScore`.

**Cost** It acts from cluster version 2.
