# A leader's log, or a restart, released the freed ballast

**Found by** an independent model-run test and review of [the reservation](acl_writes_use_up_freed_ballast.md). This entry also covers `restart_releases_freed_ballast`.

**Symptom.** ACL writes still took the space, so erased text stayed or the next erasure was refused.

**Cause.** A leader logs every entry, but was checked only as a part of a majority. The freed size was only in memory. A request for recreation also hid the space level.

**Fix.** Such a leader refuses permission changes, and yields to any voter with more space. At a start, a ballast file without blocks counts as 32 MiB freed. A replica that receives entries reports its level.

**Test.** `TestLeaderWithSpaceOnlyForErasuresRefusesPermissionChangesAndYields` and `TestStartOnFullDiskKeepsTheErasureBallastAndReservesNothing`.

**Cost.** Revocations get 429 until that leader has yielded.
