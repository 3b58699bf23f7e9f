# With a later erasure, the loaded backup opened with a later one's route

**Found by** an independent model-run check of the recovery fixes.

**Symptom** That of [the previous bug](earlier_backup_opens_with_later_route.md), if the failed backup had recorded an erasure.

**Cause** A regression of [the fix that skips a standby's wait for a build](activation_with_later_erasure_waits_for_build.md). The loader took every restore with only erasures to install for a standby.

**Fix** The request decides that.

**Test** `backup.TestLaterErasuresAddNoWaitForABuild`, and the case of this name.

**Cost** None.
