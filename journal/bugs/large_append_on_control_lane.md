# Large entries used the heartbeat connection

**Found by** an independent model-run test of slow networks.

**Symptom** At 100 Mbit/s, one put of 8 MB delayed other partitions' revocations by up to 2.9 s, and deposed their leaders.

**Cause** The lane was chosen by the bytes in the log. Raft emits an append before the entry is stored, so a new entry counted as 0.

**Fix** The size of the message counts too. The longest revocation of the case now takes 0.06 s.

**Test** `changelog.TestNewLargeEntryAvoidsControlLane`.

**Cost** None.
