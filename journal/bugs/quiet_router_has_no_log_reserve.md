# A router that logged nothing had no reserve for urgent audit entries

**Found by** an independent model-run test of [the reserve](full_log_disk_loses_urgent_audit_entry.md).

**Symptom** With `--log-level warn`, or after logrotate's `copytruncate`, the disk filled up, and the router's exit lost the entry of a token revocation.

**Cause** Only an ordinary entry allocated the reserve, and a truncation frees it.

**Fix** The router also allocates it at its start, and every second.

**Test** `cli.TestLogFileKeepsAReserveForUrgentEntries`, and the case of this name, also with `--truncate`.

**Cost** Two system calls a second. A disk that fills up within a second of a truncation can leave no reserve.
