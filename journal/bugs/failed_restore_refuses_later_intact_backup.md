# A failed restore refused a later, intact backup

**Found by** an independent model-run test of backups.

**Symptom** After a missing chunk of backup 2, `restore --backup 3` failed on the same chunk, although backup 3 was full.

**Cause** An unfinished first upload is always resumed, so that a long load survives a new base.

**Fix** A first upload that meets damage is replaced by the target's chain, if that starts elsewhere.

**Test** `e2e.TestRestoreOfALaterChainIgnoresTheDamageOfAnEarlierOne`.

**Cost** None.
