# A register's 65th repair dropped its first fence

**Found by** an independent model-run test of writes and permissions.

**Symptom.** The first mistake, sent again, revived a deleted document.

**Cause.** A register keeps 64 fences, and dropped the oldest.

**Fix.** From record version 5, the begin joins the two fences with the smallest gap. Refusing the repair would leave the register stuck for good.

**Test.** `store.TestNoNumberOfRepairsDropsAFence`.

**Cost.** A correct version in that gap needs `epoch`. It needs cluster version 2.
