# A router that exits on a full log disk loses the audit entries of refused requests

**Found by** the model that wrote [the fix for reads](full_log_disk_loses_audit_entry_of_read.md), as its limit.

**Symptom** No log has an entry for a request that the router refused meanwhile.

**Cause** Those entries wait in memory.

**Fix** Open: not reached. Writing them into the reserve was rejected, since any expired token could then displace the entries of revocations.

**Test** The script, an expected failure. In its control, the disk has space again before the exit.
