# Disks that are restored across a reboot revive a revoked token

**Found by** a model's reading.

**Symptom** All disks are restored, and every router has restarted. A token that was revoked after the copy works again.

**Cause** No process holds a trace of the revocation.

**Fix** Open: no fix is possible. [A power loss before the revocation leaves the same state](../replication-limits.md#no-fix), in which the token must work.

**Test** The script, an expected failure. Its control keeps a router, and with it the later cluster map.
