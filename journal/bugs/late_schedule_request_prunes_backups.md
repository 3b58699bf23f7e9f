# A late schedule request pruned backups that were to be kept

**Found by** an independent model-run test of the clients.

**Symptom** A paused router delivered `backup schedule --keep 2s` after a later command had removed `--keep`. Three backups were deleted.

**Cause** The last request won, and it had no precondition.

**Fix** A change of a schedule is a control change, with the URL as its target. A schedule also reads the map again before it prunes, since a paused controller would have pruned by the replaced one.

**Test** `e2e.TestLateBackupRequestsUndoNothing` and `backup.TestReplacedSchedulePrunesNothing`. The Go client now reads the sequence first, so a paused router would hold only that read. The case therefore captures the change itself in a proxy, and writes it to the paused router.

**Cost** HTTP clients must send `Genswitch-Sequence` from cluster version 2 on.
