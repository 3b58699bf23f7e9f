# `backup verify --backup N` missed a lost erasure record

**Found by** the model-run test of the operator's tools.

**Symptom** The record of backup 2 was lost. `verify --backup 1` passed, and a restore of backup 1 reopened the organization's name.

**Cause** Only a later manifest names that record, and the check read none.

**Fix** It reads the erasures of all later manifests. A restore still does not.

**Test** `backup.TestVerificationCountsOnlyBackupsWithTheirErasures`, and the case of this name.

**Cost** One read for each later backup.
