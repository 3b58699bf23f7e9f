# One flipped bit in a table turned a disk replacement into a lost majority

**Found by** an independent model-run test of storage.

**Symptom** The leader's snapshot for the new disk met the damage. The leader could not open again, and discarded its identity.

**Cause** The [verifier](latent_text_damage_loses_majority.md) read only texts, and the block cache hid the damage from other reads.

**Fix** A second verifier checks every block of every table. After damage, the node stops its member as soon as every group has a majority without it,
and rejoins under a new identity. Until then it logs an error in each pass and keeps serving.

**Test** `TestVerifierFindsDamagedTableBlockBehindTheCache` and `TestRunningMemberIsNeededUnlessTheOthersAreAMajority`.

**Cost** Up to 8 MiB of reads per second, with 20 s between passes. A snapshot [checks its blocks itself](snapshot_meets_table_damage.md).
