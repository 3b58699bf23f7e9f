# Permission changes take the freed ballast

**Found by** an independent model-run test of full disks. **Open.**

**Symptom.** Two of three disks have no free byte, and 8 MB of ACL writes follow an erasure. The erased text stays until there is space.

**Cause.** The ballast is freed for the erasure's record and its scrub, which starts later. Until then, the log of a node that the majority needs can take all of it.

**Why it is open.** No fix was attempted. Freeing it later is not enough: the record needs space at once, and the log keeps growing during the scrub. The leader would have to refuse
revocations while the freed space lasts, and the ballast would have to cover the entries that are already proposed. A mistake there would delay revocations
on disks that have space for them, which is worse than erased data that stays in files but is never served.

**Test.** `checks/known_bugs/cases/acl_writes_use_up_freed_ballast.py`, which is expected to fail.
