# An activation ignored an erasure that the repository had recorded

**Found by** an independent model-run test of the operator's tools.

**Symptom** A target had loaded backup 1 before an erasure. Activated afterwards, it served the erased organization.

**Cause** Only an upload read the erasure records.

**Fix** Before an activation, the loader installs the later records as an upload without chunks. An activation that must work without the storage warns if it cannot read them within 3 s.

**Test** `e2e.TestErasuresReachLoadedRestoresAndLaterBackups`.

**Cost** That upload counts as a backup in the restore's `backup_count`.
