# A split pauses the revocations of its partition

**Found by** not recorded.

**Symptom** While 450,000 documents split, a revocation took 0.5 and 0.7 s instead of 0.02 s.

**Cause** Records apply in order, and a replica learns the cut only from the split's record.

**Fix** Open: not reached. [It needs a new record](k21_memberships_never_split.md).

**Test** The script, an expected failure. In its control, the partition does not split.
