# A mistake that a release before 0.2.0 repaired wins again

**Found by** an independent model-run test of operations.

**Symptom** Until an operator [adds its fence](repair_by_6ac343d_has_no_fence.md), the repeated mistake revives a deleted document or a revoked ACL.

**Cause** 0.1.0 stored no trace of the mistaken version. 6ac343d stored a midpoint, which is dropped at the register's next write.

**Fix** Open: no fix is possible. Without that trace, [a repetition equals a correct write](../write-limits.md). A fence for the registers that still have their midpoint was rejected on paper.

**Test** The script, an expected failure.
