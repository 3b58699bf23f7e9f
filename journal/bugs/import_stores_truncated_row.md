# An unquoted line break stored a truncated row

**Found by** an independent model-run test of open leads.

**Symptom.** The first line of the field was stored, so the corrected file was a `version_conflict`.

**Cause.** Only the continuation was refused.

**Fix.** A row with too few fields also refuses the neighbor that it may belong to. If a slow pipe has sent that already, the import ends and says so.

**Test.** `TestRowsThatCouldBeMisreadAreRefused`.

**Cost.** A short row can refuse an intact neighbor.
