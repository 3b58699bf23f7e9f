# A failed import printed nothing with --json

**Found by** an independent model-run test of the clients.

**Symptom.** After a misplaced quote or an interruption, standard output was empty.

**Cause.** Only errors of the API were printed as JSON.

**Fix.** Every command that fails without output prints `exit_code` and `detail`, which for an import counts the records that are done.

**Test.** `TestImportExitCodes`.

**Cost.** None.
