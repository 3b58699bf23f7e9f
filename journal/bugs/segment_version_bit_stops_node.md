# A flipped version bit stopped a node, and a later version discarded one

**Found by** an independent model-run test of storage (also as `later_text_format_discards_node` and `segment_version_byte_stops_node`).

**Symptom.** One flipped bit in a segment file's version stopped the node at every start. A text file of a later version made it rejoin under a new
identity.

**Cause.** No checksum covers the header of a segment, text or snapshot file, and each reader made its own guess.

**Fix.** Only versions under a checksum stop a node: those of the store, the write-ahead log and each segment. A later layout of these files must raise
one of them. A segment file with another header is indexed again. The header of a text or snapshot file is skipped, since the content has checksums.

**Test.** `TestDamagedHeaderByteIsCorruption`, `TestDamagedVersionOfTextFileIsHarmless`, `TestOnlyTheChecksumJudgesASnapshotFile` and
`TestLaterStoreVersionIsRefusedWithoutCountingAsDamage`.

**Cost.** None.

**Failed attempts.** The first fix took a version that differs in one bit for damage, and any other for a later format. Damage to several bits still
stopped the node.
