# The upgrade step for the cluster's ID printed `null`

**Found by** an independent model-run test of deployments.

**Symptom.** From 0.1.0, a router with that file answered 503.

**Cause.** The step read the ID from `/readyz` before the upgrade, and 0.1.0 does not report it there.

**Fix.** The step takes it from an upgraded node, which logs and writes it.

**Test.** The script, which follows the changelog.

**Cost.** None.
