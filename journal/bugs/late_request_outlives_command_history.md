# A late cutover undid a rollback that had left the command history

**Found by** an independent model-run test of the fixes to control requests.

**Symptom.** A cutover waited in a paused router during a rollback, and then 256 control requests or one `recover`. It succeeded.

**Cause.** A request that arrived before all retained records got the first retained sequence, as if the discarded ones had preceded it.

**Fix.** It gets an expired sequence, unless no record was ever discarded. A recovery leaves one record with its time, so later requests are accepted.

**Test.** `control.TestRequestThatArrivedBeforeTheHistoryIsRefused`.

**Cost.** A request that waits in a router during `recover` is refused, and must be sent again.
