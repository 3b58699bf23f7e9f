# The health check passed while the control group refused all changes

**Found by** an independent model-run test of the recovery fixes.

**Symptom.** After all disks were restored across a reboot, with a router left running, rollbacks were 503 "this node does not lead the control group". `cluster --check` passed and named no `recover`, which then reported no risk.

**Cause.** Only a change of the map compared the control group with the published map. The dispatcher replaced the leader's explanation by a follower's redirection.

**Fix.** The control leader makes the same comparison for the status and for `recover`, which then lists every group as at risk. A cluster with a recovery command is unhealthy. A redirection no longer replaces an earlier error.

**Test.** `node.TestControlGroupBehindPublishedMapRefusesChangesUntilRecovery`.

**Cost.** A status request passes a read barrier if the control leader appears to be behind.
