# `create --full` needed a damaged increment

**Found by** an independent model-run test of backups.

**Symptom** It resumed an old base, so the new backup needed every increment since. The documented repair then pruned the last restorable backups.

**Cause** Nothing verified a checkpoint or an unused base.

**Fix** `--full` reads their chunks and the increments since before it builds on them, and otherwise starts again.

**Test** `backup.TestFullBackupResumesNoBaseThatNeedsADamagedIncrement`.

**Cost** A resumed `--full` first reads what it has stored.
