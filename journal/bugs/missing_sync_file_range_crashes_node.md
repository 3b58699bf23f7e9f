# A node crashed without `sync_file_range`

**Found by** an independent model-run test of reports.

**Symptom.** Where the call returns ENOSYS, the node panicked at its start.

**Cause.** Any error of the call counted as a failed sync, although it only paces writeback.

**Fix.** ENOSYS and EOPNOTSUPP are ignored.

**Test.** `pressure.TestOnlyUnsupportedWritebackIsIgnored`.

**Cost.** Background writes are not paced on such a system.
