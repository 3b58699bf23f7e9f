# A damaged first sector of a log segment and a reboot of all nodes stopped the cluster

**Found by** an independent model-run test of [the fix for damaged headers](k9_damaged_log_header_and_reboot.md).

**Symptom.** The first 512 bytes of one node's segment were zeroed. After a reboot, the two intact replicas waited for that identity until `recover`.

**Cause.** `Salvage` recovered the salt only from the first record, which shares the header's sector. That sector could also hold every record of the
log's incarnation, without which the other voters cannot tell the log from an old copy that they have fenced.

**Fix.** `Salvage` takes the salt from the first intact record, and treats the damage as a gap. The log repeats its incarnation before the 1st, 2nd, 4th,
8th and so on of the state records that follow a start or a compaction.

**Test.** The rows "a zeroed start" of `changelog.TestSalvagedLogAnswersProofUnlessAWriteMayBeLost`, and `TestSalvageFindsIncarnationAfterDamageToFirstSector`.

**Cost.** One more scan of a segment whose header is damaged, and about 20 small records between two compactions. The format is unchanged.

**What remains.** A group without any record after the damage has [an unreadable end](k9_damaged_log_header_and_reboot.md).
