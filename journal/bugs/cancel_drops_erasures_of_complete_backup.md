# A cancellation dropped the erasures of a complete backup

**Found by** an independent model-run test of open leads.

**Symptom** Canceled in the state `applying`, a restore listed its backup, but 1,000 erased organizations accepted writes.

**Cause** Canceling discarded all staged erasures.

**Fix** From cluster version 2 on, it first installs those of a committed upload. Waiting for `applying` to end would hang on a full disk.

**Test** `replica.TestCancellationKeepsTheErasuresOfACommittedUpload`.

**Cost** None.
