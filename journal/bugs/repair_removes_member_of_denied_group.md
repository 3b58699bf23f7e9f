# A repair that added a member removed it

**Found by** an independent model-run test of backups.

**Symptom** With a mistaken removal and then a mistaken addition, the repair applied the removal, which lifted a denial.

**Cause** Every removal was taken to be safe.

**Fix** Only a delete or an empty ACL is applied in place of a repair. A member's removal follows [the rule for direct repairs](k1_repair_revives_forgotten_removal.md): it is discarded if named, and otherwise a conflict.

**Test** `TestRepairNeverSubstitutesTheRemovalOfAMember`.

**Cost** A repair below a later removal of the member is a 409, not `superseded`.
