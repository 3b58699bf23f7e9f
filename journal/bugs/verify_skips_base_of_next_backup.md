# `backup verify` skipped the base of the next backup

**Found by** the model-run test of the operator's tools.

**Symptom** A schedule's base was damaged before any backup started from it. `verify` passed, the next backup adopted it, and after a pruning none could be restored.

**Cause** `verify` read only the bases that a manifest names.

**Fix** It also reads the latest base if that is unused, and the chunks of the checkpoints that can be resumed. `create --full` replaces either.

**Test** `backup.TestVerificationReadsWhatTheNextBackupWouldAdopt`, and the case of this name.

**Cost** A verification reads one more base at most. A backup without `--full` still adopts a base unread.
