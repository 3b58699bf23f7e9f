# Table damage that a snapshot met before the verifier cost a majority

**Found by** a model-run review of [the table verifier](latent_table_damage_loses_majority.md), and reproduced by that case without its wait.

**Symptom.** A bit flipped in a leader's table, and another node's disk was replaced at once. The leader discarded its identity, and searches were 503.

**Cause.** Pebble reports damage that any read meets, which stops the member. It then could not open again.

**Fix.** A snapshot first reads its blocks directly from the table files. After damage, it fails, and the leader yields to another voter. The verifier reports that damage
in its next pass, so the node rejoins once no majority needs it.

**Test.** `store.TestVerifierFindsDamagedTableBlockBehindTheCache` and `changelog.TestLeaderWithDamagedStateLetsAnotherVoterSendSnapshot`.

**Cost.** A snapshot reads its table blocks twice, and its texts once; not measured. A query, write or compaction that meets the damage first still stops the member.

**Options not taken.** Continuing after any damaged read would rely on every reader to handle the error, or else give wrong answers. A replica also cannot apply a write whose register is
in the damaged block. Pebble's corruption event has no field that tells a compaction from a read. Verifying the tables before each scrub would cover only the compactions that the store starts itself.

**Compactions, later.** Pebble raises the event on the reader's goroutine, and the stack says whether Pebble started that goroutine. Damage that such a reader meets is now left to the
verifier too. The compaction fails, and Pebble avoids its tables for a while. If a later Pebble changes that stack, the damage is fatal again, and
`store.TestDamageThatACompactionMeetsIsLeftToTheVerifier` fails. A request that meets the damage [repairs the table](request_meets_table_damage.md).
