# The feeder's upgrade dropped the outbox's privileges

**Found by** an independent model-run test of the clients.

**Symptom** Every write of a role other than the owner failed afterwards.

**Cause** `DROP TABLE` discards privileges, and triggers run as the writer.

**Fix** [The table is altered](feeder_upgrade_drops_pending_revocations.md).

**Test** `TestUpgradeKeepsPrivilegesAndCanBeRepeated`.

**Cost** None.
