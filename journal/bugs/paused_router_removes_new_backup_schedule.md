# A late `--stop` removed a newer schedule

**Found by** an independent model-run test of the clients.

**Symptom** A resumed router forwarded an abandoned `DELETE`, and the backups ended silently.

**Cause** The request had no precondition.

**Fix** That of [the late schedule request](late_schedule_request_prunes_backups.md).

**Test** `e2e.TestLateBackupRequestsUndoNothing`. The Go client now reads the sequence first, so a paused router would hold only that read. The case therefore captures the change itself in a proxy, and writes it to the paused router.

**Cost** The same.
