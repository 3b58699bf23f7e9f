# A replica on a full disk missed a second erasure

**Found by** an independent model-run test of full disks.

**Symptom** One disk was full and two were below their reserve. After an erasure and 18 MB of ACLs, a second erasure's text stayed on the full one.

**Cause** The erasure purged the leader's log, so the replica needed a snapshot, which did not fit. The leader let it be recreated only beside a majority above its reserve.

**Fix** If the replica has refused a snapshot, any active majority whose space is not reserved for erasures suffices. With only that change, the text stayed for 12 to 43 s: the replica's level
alternates between its request and its reserved space, and retries kept finding it suspended. So a request also permits the next snapshot. Nine runs then took 12 to 13 s.

**Test** `changelog.TestReplicaThatRefusesItsSnapshotIsRecreatedBesideMajorityUnderReserve`. It does not check the delay.

**Cost** The partition has two voters on low disks until the snapshot fits. The deleted replica could not have completed a majority before then either. One whose snapshot fits still catches up, unless its node is receiving four others.
