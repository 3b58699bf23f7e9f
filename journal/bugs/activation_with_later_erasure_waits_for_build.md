# A later erasure made a standby's activation wait for a build

**Found by** an independent model-run test of the operator's tools.

**Symptom** `restore URL --backup 2 --activate` did not open a standby that had backup 2, but had not built its generation. Without an erasure in backup 3, it opened at once.

**Cause** A regression of [the fix that installs later erasures](activation_ignores_recorded_erasure.md). It passes the activation to the loader, where a restore that does not follow waits for its generations.

**Fix** The controller remembers the requests that would have opened at once, and their loader waits for no build. A field in the source would need cluster version 2, and 5489277e does not wait.
The first attempt inferred that from the loader having only erasures to install, and [opened with a wrong route](later_erasure_keeps_route_of_failed_backup.md).

**Test** `backup.TestLaterErasuresAddNoWaitForABuild`, and the case of this name.

**Cost** If the controller changes during such an activation, it waits for the build.
