# The feeder hung on lost database connections

**Found by** an independent model-run test of the connectors.

**Symptom** After its connections' packets were dropped, the feeder sent no revocation for 939 s, and logged nothing.

**Cause** No statement had a timeout.

**Fix** A connection that receives nothing for 10 s during a statement fails, and its pool replaces all others. A deadline for the statement would also end a long thread on a slow link, and keep-alives miss a paused backend. Text that has failed twice gets 5 minutes, so that a slow statement succeeds at last.

**Test** `TestSilentDatabaseEndsStatementAndIdleConnections`.

**Cost** A statement that waits over 10 s for a lock is repeated.
