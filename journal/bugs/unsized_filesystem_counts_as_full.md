# A filesystem without a size counted as full

**Found by** an independent model-run test of reports.

**Symptom.** On ramfs, the first put was a 429.

**Cause.** `statfs` reports 0 available and 0 total blocks there.

**Fix.** A total of 0 means no limit.

**Test.** `diskspace.TestFilesystemWithoutSizeIsNotFull`.

**Cost.** Such a filesystem has no reserve.
