# A former primary's full backup undid `backup erase`

**Found by** an independent model-run test of open leads.

**Symptom** After its next full backup, the organization was restorable again.

**Cause** The record applied only up to the next backup, and a restore reads records from its chain's first backup on.

**Fix** Another cluster's `backup erase` also writes a record with the highest sequence, and [every new chunk is checked](paused_node_stores_erased_data_again.md) against it. The owner's own erasures get none, because `recover` can undo those.

**Test** `e2e.TestErasuresReachLoadedRestoresAndLaterBackups`.

**Cost** Each new chunk of that repository reads these records.
