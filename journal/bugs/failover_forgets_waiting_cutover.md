# A failover let a rebuild escape its rollback

**Found by** an independent model-run test of the fixes to identity and switches.

**Symptom** Directly after the controller was killed, a rollback got 409, and `rebuild --cutover` then switched, in 2 of 20 attempts.

**Cause** The waiting client's announcement was in the former controller's memory.

**Fix** In its first 5 s, a controller delays a rollback that only an announcement would let succeed.

**Test** `control.TestRollbackAwaitsAnnouncementAfterFailover`.

**Cost** Such a refusal takes up to 5 s after an election. Other rollbacks do not wait.
