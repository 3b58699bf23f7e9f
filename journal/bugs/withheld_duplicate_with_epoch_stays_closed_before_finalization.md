# Before the finalization, a withheld repetition with an epoch closed its register beyond its version

**Found by** the model-run test of the core, with random corrected batches.

**Symptom** After the corrected request had got 200 for every line, the ACL or the membership still granted nothing.

**Cause** A regression of [the second closure](withheld_removal_with_epoch_stays_open_before_finalization.md). That has another value, so at the stored version it awaits the next one.

**Fix** It is omitted if the register has reached the line's version, or an earlier operation of the record writes that.

**Test** `ingest.TestWithheldRepetitionWithAnEpochClosesNothingAtClusterVersion1`, and the case of this name.

**Cost** None. If the register cannot be read, the second closure is still sent.
