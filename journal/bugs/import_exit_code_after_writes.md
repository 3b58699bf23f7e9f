# A partial import exited with 3

**Found by** an independent model-run test of the clients.

**Symptom.** After its token was revoked, an import that had written 2,000 documents reported that nothing changed. A minute of 429 gave 3 too.

**Cause.** Every 4xx became exit code 3.

**Fix.** The import tracks whether any request may have applied a record, those in flight included. A refusal then gives 1, and a 429 always gives 4.

**Test.** `TestImportIsRefusedOnlyIfItChangedNothing`.

**Cost.** None.
