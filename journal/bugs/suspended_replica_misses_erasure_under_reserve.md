# A replica on a full disk misses a second erasure

**Found by** an independent model-run test of full disks.

**Symptom** One disk was full and two were below their reserve. After an erasure and 18 MB of ACLs, a second erasure's text stayed on the full one.

**Cause** By reading: the leader withholds entries from that replica, and lets it be recreated only beside a majority with space.

**Fix** None, and none was tried. Deleting the replica would leave only two copies on nearly full disks.

**Test** The expected failure `suspended_replica_misses_erasure_under_reserve`.
