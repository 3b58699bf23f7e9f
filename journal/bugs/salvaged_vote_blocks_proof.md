# A vote in a corrupt log stopped a partition after a reboot of all nodes

**Found by** an intermittent failure of `node.TestCorruptLogAndRebootOfAllNodesNeedsNoRecovery` on a loaded machine.

**Symptom.** All nodes stopped during an election, and one byte of one node's log was damaged. After the reboot, the two intact replicas waited for `recover`, although they had every entry.

**Cause.** `SalvageLog` reported a replica's current term as the term of its last entry. After a vote in a term that got no entry, that bound was ahead of every other log.
With a random delay of 60 ms on average in each fsync, 5 of 120 stops left such logs, whichever byte of the log's middle half was damaged.

**Fix.** The last term comes from the entries and the snapshot position. The current term is the bound only where an entry may be missing: directly after a damaged record, and in a group's first state after a gap.

**Test.** `changelog.TestSalvageBoundsLastTermDespiteLaterVotes`. The node test now also waits for leaders among the intact nodes, since a corrupt log that really is the longest needs `recover`
(the expected failure `k9_longest_log_is_corrupt`): its last entry may be a write that a restored disk has lost. An independent review showed that the changed test
passes without any salvage, so `e2e.TestCorruptLogAndCrashOfAllMachinesNeedsNoRecovery` covers that.

**Cost.** None. Damage to the record directly before such a vote still needs `recover`: it may have been an entry of that term.
