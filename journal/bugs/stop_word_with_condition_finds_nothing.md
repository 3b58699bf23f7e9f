# A stop word beside a condition found nothing

**Found by** an independent model-run test of public bug reports.

**Symptom** Under `english`, `IT status:open` had no hits.

**Cause** The condition counted as another word, so the stop word was dropped.

**Fix** Only words decide that, also in a group such as `(IT status:open)`.

**Test** `search.TestConditionChangesNoHitOrScoreOfTheWords`.

**Cost** It acts from cluster version 2.
