# An outdated last copy kept erased text

**Found by** an independent model-run test of other tests' leads.

**Symptom** A node kept a replica from before a split, because the other half was down. An organization that the running half had erased stayed in its files.

**Cause** Only a replica on a full disk asked its peers for missed erasures.

**Fix** Any replica does so once it has lacked a committed entry for 20 s without applying another. A removed one knows that from its removal, and takes that entry's term, because [a leader of its term believes it](redacted_replica_ignores_snapshot_after_restart.md). A replica of a removed partition knows it from the map.

**Test** `TestRemovalWaitsWhileReplicaMayHoldLastCopyOfSplit`, and the case of this name.

**Cost** A follower that stalls for 20 s during an erasure needs a snapshot. The scrub usually truncates the log that it needs anyway.
