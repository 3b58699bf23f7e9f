# `import` ignored `--timeout` and SIGINT while it verified a backup

**Found by** an independent model-run test, as a lead that was then reproduced.

**Symptom** With a backup of 10 GB before compression, `import --timeout 1s` ended after 21 s, and SIGINT took 19 s.

**Cause** The pass that verifies a seekable backup before the first write had no context.

**Fix** It checks the context before each line.

**Test** `transfer.TestCanceledImportStopsVerifyingItsBackup`.

**Cost** None.
