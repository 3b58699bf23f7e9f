# `upgrade finalize` succeeded before any node was upgraded

**Found by** an independent model-run test of upgrades.

**Symptom.** With new routers and only nodes of the previous release, the command exited with 0 at cluster version 1. A script then took the fixes of version 2 for active.

**Cause.** The command asked for the highest version of the nodes, which the cluster had already.

**Fix.** It asks for the highest version of any node or connected router, so the controller refuses and names the nodes. A controller of the previous release does so too.

**Test.** `cli.TestFinalizeAsksForTheVersionOfUpgradedRouters`, and the script.

**Cost.** None.
