# A replica on a full disk misses a second erasure

**Found by** an independent model-run test of full disks.

**Symptom** One disk was full and two were below their reserve. After an erasure and 18 MB of ACLs, a second erasure's text stayed on the full one.

**Cause** The erasure purges the leader's log, so the replica needs a snapshot, which does not fit. The leader lets it be recreated only beside a majority above its reserve.

**Failed attempt** Commit 3100d20 also recreated a replica that had refused its snapshot beside a majority under its reserve, and the text was gone after 13 s. But the new replica is a learner, which cannot vote.
If another node then failed, the partition stopped until that node returned, although all disks had space again (`recreation_on_low_disks_costs_majority`, from an independent model-run test).
The lagging voter would have caught up, so the commit was undone.

**Fix** The replica [deletes only the erased organizations](../missed-erasures.md), and keeps its vote.

**Test** `e2e.TestSuspendedReplicaErasesBesideDisksUnderTheirReserveAndKeepsItsVote`, which also stops another node afterwards.
