# The gate reported a superseded text in a healthy generation

**Found by** an independent model-run test of gates.

**Symptom.** `documents` failed if a query indexed a large, often edited ticket during the gate. No answer was wrong.

**Cause.** The query's pass replaced a later text that a round had indexed meanwhile, and marked the document as pending only from then on.

**Fix.** A pass marks its documents as pending since its own view. If the watermark is already past that view, it discards its output.

**Test.** `TestHotPassLeavesNoSupersededTextBehindTheWatermark`.

**Cost.** A stale answer omits the documents of a pass that a round has overtaken.
