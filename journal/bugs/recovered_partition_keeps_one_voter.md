# A recovered partition got no new replica

**Found by** an independent model-run test of replication.

**Symptom** After `recover`, the survivor stayed the only voter, and proposed about 25 membership changes a second without effect.

**Cause** It had adopted a membership whose index lay 6,000 entries beyond its log. A change with a lower index counts as older.

**Fix** A leader appends empty entries up to that index. That also repairs existing data. Ordering memberships by recovery first would give two releases different voters.

**Test** `TestLeaderPadsLogToIndexOfRecoveredMembership`.

**Cost** One empty entry for each lost one, at up to 4,096 for each tick.
