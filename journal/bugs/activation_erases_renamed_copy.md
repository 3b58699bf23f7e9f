# An activation erased a copy under another name

**Found by** an independent model-run test of the fixes for backups.

**Symptom** `shop` was erased after its restore as `store`. The activation then erased `store` for ever.

**Cause** [The new step before an activation](activation_ignores_recorded_erasure.md) applied the erasure to the new name.

**Fix** It skips such a copy, which an erasure is documented not to cover.

**Test** `e2e.TestErasuresReachLoadedRestoresAndLaterBackups`.

**Cost** None.
