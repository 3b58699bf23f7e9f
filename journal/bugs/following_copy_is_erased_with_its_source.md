# A copy that followed under another name was erased with its source

**Found by** an independent model-run check of the restore fixes.

**Symptom** After `restore URL --org shop --as store --follow` and the erasure of `shop`, the activation erased `store` permanently.

**Cause** The earlier fix exempted a copy only at its activation. The upload of the next backup still mapped the erasure to the target's name.

**Fix** That upload fails with `org_erased` before its commit.

**Test** `backup.TestRenamedCopyTakesNoErasure`.

**Cost** The copy opens only if the operator names its last complete backup.
