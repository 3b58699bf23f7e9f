# Permission changes use up the ballast that a start has freed

**Found by** a model's reading of the code, and reproduced with separate processes. **Open.**

**Symptom** Three nodes restarted without a free byte, and accepted 19 MB of ACLs. The disks were then full again, and repeated erasures did not remove their text.

**Cause** A start frees the ballast without reserving it.

**Fix** None. Reserving it [refused revocations](start_reserves_ballast_without_erasure.md) although nothing had been erased, and was undone. Reserving a part was not tried: it would also refuse revocations that fit, for an erasure that may never come.

**Test** The expected failure `permissions_use_ballast_after_restart`.
