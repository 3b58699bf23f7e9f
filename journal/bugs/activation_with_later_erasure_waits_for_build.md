# A later erasure made a standby's activation wait for a build

**Found by** an independent model-run test of the operator's tools.

**Symptom** `restore URL --backup 2 --activate` did not open a standby that had backup 2, but had not built its generation. Without an erasure in backup 3, it opened at once.

**Cause** A regression of [the fix that installs later erasures](activation_ignores_recorded_erasure.md). It passes the activation to the loader, where a restore that does not follow waits for its generations.

**Fix** A loader that has had only erasures to install waits for no build. A field in the request's source would be exact, but needs cluster version 2, and 5489277e does not wait.

**Test** `backup.TestLaterErasuresAddNoWaitForABuild`, and the case of this name.

**Cost** A restore that has moved on to a backup with another generation can also open with the previous one, if its activation is requested or resumed after the load and there are later erasures.
