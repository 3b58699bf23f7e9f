# The release archive lacked the HAProxy configuration

**Found by** an independent model-run test of other tests' leads.

**Symptom** Its page on operations ran a file that it did not have.

**Cause** `build_release.sh` lists the directories of `deploy`.

**Fix** It lists `haproxy`.

**Test** `TestReleaseArchiveHasEveryDirectoryOfDeploy`.

**Cost** None.
