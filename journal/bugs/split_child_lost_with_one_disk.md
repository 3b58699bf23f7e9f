# A split's child lost its documents with one disk

**Found by** an independent model-run test of replication.

**Symptom.** One follower missed a split, and the other acknowledged it but crashed before applying it. Both got the parent's snapshot. With the
leader's disk lost, both remaining members of the child were empty.

**Cause.** Restoring a snapshot, or removing a replica, discarded the log and the whole former range, although that log could be one of the two that
had committed the split.

**Fix.** A split record carries its term, and every membership lists the splits before it. Before a snapshot is accepted or a replica removed,
`settleForks` applies each listed split whose index and term the log has, and creates an empty voter for each other one. A leader lets no split
overlap a membership change, so the majority that commits a split consists of its founders.

**Test.** The tests in `changelog/fork_settle_test.go`, and `TestRandomFaults/forks`, which truncates, moves and restarts the parent at random and
then loses the proposer. Of its six seeds, one fails without the call before a snapshot, and four without the one before a removal.

**Cost.** Each state record in the write-ahead log grows by about 40 bytes for each split of its partition. A split of an earlier version has no term,
so a replica that holds it but does not know of its commit still creates an empty voter.

**Failed attempts.** Withholding the parent's snapshot until the child has committed was rejected on paper: with one voter down, the child needs the
member that this snapshot creates.
