# A late `restore URL` stopped a standby

**Found by** an independent model-run test of the clients.

**Symptom** A delayed attempt replaced the source after `--follow`, and the standby loaded nothing more.

**Cause** A request with an existing ID replaced the source without a precondition.

**Fix** That replacement is a control change. A new restore is none, because 256 of them would expire a pending rollback. Its late attempt finds the restore, and so becomes a replacement.

**Test** `e2e.TestLateBackupRequestsUndoNothing`.

**Cost** From cluster version 2 on, HTTP clients need `Genswitch-Sequence` to change a source.
