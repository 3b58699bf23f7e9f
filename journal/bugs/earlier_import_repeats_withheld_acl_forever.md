# After the finalization, the earlier importer repeated a withheld ACL until it gave up

**Found by** an independent model-run test of the first version of withholding.

**Symptom** A put conflicted, and its document's `set_acl` followed. The import of 5489277e exited with 4, also with `--resume`, and never sent its later revocation.

**Cause** That importer names the put in the ACL's `refused_edits`, and expects it to await the next version. Record format 5 withholds such a line each time, and the router reported that as 429.

**Fix** The bulk requests of the earlier Go client are written in record format 4, whatever the cluster's version.

**Test** `e2e.TestEarlierImportCanRepeatAnACLAfterAConflict`.

**Cost** Such requests lack the fixes of format 5.
