# A router that exited on a full log disk lost the audit entry of a revocation

**Found by** a model-run review of the audit log, and then reproduced on processes.

**Symptom** A token was revoked while the log's disk was full. After the router's exit, no log had an entry.

**Cause** Urgent actions must run on a full disk, and their entries waited in memory.

**Fix** If its log is a regular file, a router writes an ordinary entry only while 256 KiB stay preallocated behind it. Urgent entries have their own queue, which may use that space.
Standard error was no alternative, since it is the log.

**Test** `cli.TestLogFileKeepsAReserveForUrgentEntries`, and the case of this name. The case used to append to the log until that failed, which would consume the reserve. It now fills the log's last page, and checks that the router refuses an ordinary action.

**Cost** Two system calls for each entry of such a router. There is no reserve without Linux's `fallocate`, if the disk is full at the start, or once another process has appended 256 KiB.
