# A router served reads whose audit entries were then lost

**Found by** reading, as the limit of [the reserve for urgent entries](full_log_disk_loses_urgent_audit_entry.md).

**Symptom** While the log's disk was full, an admin read the change feed. After the router's exit, no log had an entry.

**Cause** Only requests other than `GET` had to log their start. The entry of a read waited in memory.

**Fix** A read is answered only once its entry is written, and otherwise gets 503. That also covers a blocked log, and a search with a profile. An entry for the start was rejected, since it would double the log of a feed reader.

**Test** `router.TestAdminActionIsRefusedWhileAuditLogIsBlocked`, and the case of this name. The case required that the read is served; it now also accepts its refusal.

**Cost** Feed readers and exports need another router meanwhile. A refused read has a queued entry with 200 before that with 503.
The entries of refused requests still wait in memory (`full_log_disk_loses_audit_entry_of_refusal`): there is nothing left to refuse, and in the reserve they would let any expired token displace the entries of revocations.
