# A flipped version bit stopped a node, and a later version discarded one

**Found by** an independent model-run test of storage (also as `later_text_format_discards_node`).

**Symptom.** One flipped bit in a segment file's version stopped the node at every start. A text file of a later version made it rejoin under a new
identity.

**Cause.** No checksum covers the header of a segment, text or snapshot file, and each reader made its own guess.

**Fix.** All three use `formatversion.IsLater`: a version that differs from the current one in one bit is damage, and no format will be given such a
version. Other later versions stop the node. A damaged header of a text file is ignored, since each record has a checksum.

**Test.** `TestFlippedHeaderBitIsCorruption` and `TestLaterTextFormatIsRefusedAndFlippedVersionBitIsHarmless`.

**Cost.** Damage to several bits of the version byte, and to nothing else in the header, still stops the node. A checksum would have needed new
formats.
