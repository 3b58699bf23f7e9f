# The restore of an erased organization erased its new name

**Found by** an independent model-run test of open leads.

**Symptom** After a full backup, `restore --org shop --as new-shop` exited with 0, and `new-shop` was erased for ever.

**Cause** The check read only the records from the chain's start on. An earlier erasure is only in the base.

**Fix** It also reads the base.

**Test** `e2e.TestErasuresReachLoadedRestoresAndLaterBackups`.

**Cost** One more read.
