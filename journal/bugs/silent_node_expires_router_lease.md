# A rollback made routers refuse requests while a node was silent

**Found by** an independent model-run test of histories, and one of permissions (`tokens_refused_with_silent_control_members`).

**Symptom** Healthy routers answered 503 for seconds after a configuration change.

**Cause** A lease needed a map with the partition's revision, and the poll for that map waited 3 s for each silent control member.

**Fix** A configuration lists the last 128 revoked tokens. A router whose map holds all earlier ones renews its lease with that list. Otherwise it
asks all control members for the map at once.

**Test** `TestLeaseNeedsNoNewMapIfPartitionListsRevocations` and `TestEveryRevocationAfterBaseRevisionIsListed`.

**Cost** Up to about 3 KiB in each configuration record.
