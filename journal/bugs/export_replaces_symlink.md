# An export replaced a symbolic link

**Found by** an independent model-run test of reports.

**Symptom.** The command succeeded, the link became a local file, and the backup volume kept the earlier backup.

**Cause.** The temporary file was renamed over the link.

**Fix.** The export resolves the link first, also if its target does not exist yet.

**Test.** `transfer.TestExportWritesThroughSymbolicLink`.

**Cost.** None.
