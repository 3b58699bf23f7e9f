# One machine's or zone's failure stopped a group of four voters

**Found by** independent model-run tests of replication and storage, also as `one_failing_disk_stops_groups` and `zone_loss_during_move`.

**Symptom.** A node that crashed during its own disk replacement, or a zone that failed during a move inside it, left a group without a leader
although two of three replicas ran.

**Cause.** The new member was promoted in one entry, and the old one removed in a later one. Between them the group needed three of four voters, two
of which could fail together. The control group also had four on its way between three and five.

**Fix.** Every change of voters uses joint consensus, and exchanges the members in one change. The control group gains or loses two voters at once.
The entry that ends a joint membership is ours, since Raft's own holds no membership. A replica can adopt a membership many changes ahead, so
`planConfChanges` leads Raft from any one to any other.

**Test.** `changelog.TestGroupSurvivesLossOfSourceAndTargetOfMove`, `TestRaftReachesAnyMembershipFromAnyOther` and
`control.TestControlGroupSurvivesAnyZoneWhileItsSizeChanges`. `TestRandomFaults/memberships` isolates and restarts nodes, with tokens and old disks,
at each entry of a move. All six of its seeds fail with single steps.

**Cost.** Version 3 of the write-ahead log. Adding or removing a voter takes two entries instead of one.

**Failed attempts.** Removing first by single steps was rejected: in a model, a single step to or from two voters loses a write with one old disk.
