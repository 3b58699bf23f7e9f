# One damaged text turned a disk replacement into a lost majority

**Found by** an independent model-run test of storage.

**Symptom.** A bit flipped in a rarely read text of a leader. When another disk was replaced, the snapshot read it, and the leader discarded all its
data.

**Cause.** Nothing verified texts, and the only repair was a new identity.

**Fix.** The text of a key never changes. So every reader, snapshots and the collector included, fetches an unreadable one from another voter and
stores it as a relocation. If no voter supplies it, the read fails and the router tries another replica. A background pass reads all texts.

**Test.** `TestEveryReaderRepairsDamagedTexts`, and `TestCorruptionIsRepairedWithoutAWrongAnswer`, in which damaged texts now keep the identity.

**Cost.** At most 256 reads and 8 MiB per second on each node. By extrapolation, a pass over 10 million texts takes 12 hours.
