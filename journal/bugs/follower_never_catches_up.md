# Repeated appends saturated a slow link

**Found by** an independent model-run test of replication.

**Symptom.** A node with 32 partitions and 100 Mbit/s received 750 MB in 60 s, and was further behind than at its start.

**Cause.** While Raft probes a follower, it repeats its append, here 1 MiB for each group every 100 ms. The copies filled the link's queue, a full
queue was reported as an unreachable peer, and that made every group probe again.

**Fix.** A large probe is sent without its entries. A full queue is no longer reported: later appends go without entries until the follower's
rejection, which follows all that was queued. A follower that would drop entries drops such a probe too. The same run now received 287 MB, about what
was written, and caught up.

**Test.** `changelog.TestSlowLinkCarriesEachLargeEntryOnce` and `TestRepeatedProbesCarryNoLargeEntry`. With large probes restored, they failed 1 and 30 of 30 runs.

**Cost.** One more round trip before a follower that is 64 KiB behind gets entries.
