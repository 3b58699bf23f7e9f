# Administrative actions ran without an audit entry on a full disk

**Found by** a model-run reading of the journal. It was reproduced with a simulated disk only.

**Symptom** While the log's disk was full, every action ran. Its entries were lost beyond 16 MiB, or at the router's exit.

**Cause** A full disk never refused an action, so that those which free space could run.

**Fix** Only urgent actions run then: a token's revocation, a rollback, and those that free space. They have their own reserve in the queue, which refused requests and reads cannot fill, and are refused once their entry would be dropped.

**Test** `TestAdminActionIsRefusedWhileAuditLogIsBlocked` and `cli.TestLogEntriesOutlastFullDisk`.

**Cost** A router with a full log disk refuses cutovers, new tokens, repairs, exports, backups and restores. The entries of urgent actions and of reads are still lost if it exits first: it has no other storage, and refusing a revocation would be worse.
