# After the reader of a router's log has exited, audited reads are served without their entries

**Found by** an independent model-run test of [the fix for reads](full_log_disk_loses_audit_entry_of_read.md).

**Symptom** `GET /v1/changes` returns all texts with 200, and its entry is discarded.

**Cause** `writeAuditEntry` ignores `EPIPE`, since refusing would last until a restart.

**Fix** Open: not reached.

**Test** The script, an expected failure. In its control, the reader stays.
