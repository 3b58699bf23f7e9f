# A slow leader never resigned if its predecessor had just resigned

**Found by** an independent model-run test of failover.

**Symptom** Latency moved from one control leader to its successor, and a rollback did not complete in over a minute.

**Cause** A [former leader's penalty](append_lane_failure.md) lasts while its barriers are slow. Those pass through the new leader, whose latency thus kept
the healthy node late for ever. The new leader then had no fit majority to resign to.

**Fix** Raft messages say whether their sender is late only by a penalty. A leader ignores such penalties once it has led for 10 s, or for the length
of its own last penalty. It prefers a successor without one.

**Test** `TestOverdueLeaderResignsDespitePenaltiesOfItsPredecessors`.

**Cost** A network that is slow for all keeps causing elections, at intervals that grow from 10 s to 154 s.
