# A long --allow list ended an import with 413

**Found by** an independent model-run test of open leads.

**Symptom.** 3,000 principals and 2,500 short rows exceeded the limit of a request.

**Cause.** A batch counted the bytes of the input, not those of its lines.

**Fix.** It counts the larger of the two.

**Test.** `TestImportCompletesOverASlowLink`.

**Cost.** None.
