# A full disk dropped audit entries

**Found by** a model-run review of the audit log. It was reproduced with a simulated disk only.

**Symptom** While the log's disk was full, administrative actions left no entry.

**Cause** The log's queue dropped an entry after any error.

**Fix** It repeats the write until there is space. The actions still run: refusing them would block revocations of tokens, and the drops and erasures that free space.

**Test** `cli.TestLogEntriesOutlastFullDisk`.

**Cost** Entries beyond 16 MiB, or that are queued when the router exits, are still lost.
