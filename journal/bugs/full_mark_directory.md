# A full mark directory stopped a node without the cause

**Found by** an independent model-run test.

**Symptom.** The node's start failed with only "the change log is stopped".

**Cause.** An error of the log's writer stops the host, and `Open` then returned that stop instead of the error.

**Fix.** `Open` returns both. The node logs the path, and tries again as after any full disk.

**Test.** `changelog.TestOpenReportsFullMarkDirectory`.

**Cost.** None.
