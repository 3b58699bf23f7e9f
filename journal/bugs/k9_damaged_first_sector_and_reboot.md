# A damaged first sector of a log segment and a reboot of all nodes stopped the cluster

**Found by** an independent model-run test of [the fix for damaged headers](k9_damaged_log_header_and_reboot.md).

**Symptom.** The first 512 bytes of one node's segment were zeroed. After a reboot, the two intact replicas waited for that identity until `recover`.

**Cause.** `Salvage` recovered the salt only from the first record, which shares the header's sector.

**Fix.** It is partial. `Salvage` takes the salt from the first intact record, and treats the damage as a gap.

**Test.** The rows "a zeroed start" of `changelog.TestSalvagedLogAnswersProofUnlessAWriteMayBeLost`.

**Cost.** One more scan of a segment whose header is damaged.

**What remains.** The case that found this still fails, and is in `checks/known_bugs`. A new incarnation is recorded at the start of a segment, and again at each compaction.
If the damage covers all those records, the other voters cannot tell the log from an old copy that they have fenced, and ignore it. Accepting it could lose a write.
A second record in a distant sector would end this outage; that was not tried.
