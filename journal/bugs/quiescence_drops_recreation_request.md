# A quiescent group never recreated a full replica

**Found by** an intermittent timeout of `changelog.TestFullReplicaIsRecreatedOnlyIfNoMajorityNeedsIt`.

**Symptom** After the third voter had returned, the full replica was neither removed nor recreated.

**Cause** The group could quiesce while the request waited for a majority with space. Inferred: the returning voter then confirmed its quiescence before the leader's next placement step.

**Fix** A pending request keeps the group awake.

**Test** That test now asserts this directly: 10 of 10 runs failed without the fix, and none of 60 with it.

**Cost** Heartbeats while a request is pending.
