# A cursor continued in another generation after a restore

**Found by** an independent model-run test of open leads.

**Symptom** The second page came from a generation with another scorer, and skipped 10 of 20 hits.

**Cause** Generation IDs start again in a new cluster, and the cursor's keys depend only on the credentials.

**Fix** A cursor holds its cluster ID, and is `generation_gone` elsewhere.

**Test** `TestCursorOfAnotherClusterIsGone`.

**Cost** Cursors from before the upgrade are `generation_gone`.
