# Permission changes took the freed ballast

**Found by** an independent model-run test of full disks.

**Symptom.** Two of three disks had no free byte, and 8 MB of ACL writes followed an erasure. The erased text stayed until there was space.

**Cause.** The ballast is freed for the erasure's record and its scrub, which starts later. Until then, the log of a node that the majority needs could take all of it.

**Fix.** A node counts the freed bytes as used, and reports a further space level once it has no others. A leader then withholds entries from it, or, if its majority
needs that node, refuses every write of a client but an erasure. So a revocation is refused only where it would have found no space without the erasure.
The ballast has at least 32 MiB, which covers the permission changes that were admitted earlier.

**Test.** `changelog.TestPermissionChangesLeaveTheSpaceThatIsReservedForErasures`, `TestRestartedBallastCountsFreedBytesOnlyIfItWasEverAllocated` and
`e2e.TestErasureThatCannotBeLoggedFreesTheBallastOfAMajority`. On tmpfs, the erasure also ended under 16 writers of ACLs, with 0 and with 40 MiB free at their start.

**Cost.** 24 MiB more on each node, and one more space level in heartbeats. The erasure still waits if another program takes the freed space.
