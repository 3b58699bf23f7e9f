# One node's stalled log collector stopped rollbacks

**Found by** an independent model-run test of reports.

**Symptom** Every rollback was 503 while that node led the control group. On a router, a rollback hung.

**Cause** Log calls blocked on the full pipe, while Raft kept the leadership.

**Fix** Servers log through a bounded queue. A caller waits until its entry is written or the oldest is 20 ms old. Audit entries must precede their
actions, so they wait 5 s, and the action is then refused with 503, which makes a client try another router.

**Test** `TestBlockedLogOutputDelaysCallersOnce` and `TestAdminActionIsRefusedWhileAuditLogIsBlocked`.

**Cost** Entries beyond 4 MiB are dropped and counted. An exit waits up to 5 s for a blocked log.

**Rejected designs** Failing `/readyz` would take all routers that share a collector out of service.
