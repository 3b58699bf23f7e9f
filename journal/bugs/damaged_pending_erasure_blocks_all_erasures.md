# One damaged pending record stopped all erasures

**Found by** an independent model-run test of open leads.

**Symptom** Every `create` failed and erased lines stayed, while `list` and `verify` reported nothing.

**Cause** The removal returned at the first damaged record, `list` ignored that error, and `verify` never read the directory.

**Fix** A damaged record takes its names from the permanent records with its sequence. If one of those is damaged too, the others are still processed, and it stays pending. `verify` names it.

**Test** `backup.TestDamagedPendingErasureBlocksNoOther`.

**Cost** None.
