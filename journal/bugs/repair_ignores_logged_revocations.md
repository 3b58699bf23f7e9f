# A repair undid revocations that the log still had

**Found by** an independent model-run test of [the fix for forgotten removals](k1_repair_revives_forgotten_removal.md). This entry also covers `repair_applies_refused_empty_acl`, which that fix caused.

**Symptom** Under 0.1.0, a stuck write superseded a member's removal, a narrowed ACL or a put's empty ACL. After the upgrade, a confirmed repair with an older value undid each.
Conversely, a repair applied an empty ACL that had got 409.

**Cause** The search of the log reported only deletes and empty `set_acl` operations, and took each for acknowledged. The log has refused writes too.

**Fix** It reports every write from the repair's version upward, of memberships too. Only a direct write that cannot have conflicted counts as a removal: a delete, a member's removal, or an empty ACL that follows a higher one in the log.
Any other makes the repair a 409 that names its version, which is safe even if that write was refused.

**Test** `TestRepairUndoesNoLoggedWrite`, `TestRepairAppliesNoRefusedEmptyACL`.

**Cost** An empty ACL that 0.1.0 overwrote with the stuck write refuses an outdated repair instead of taking effect. A repair at its very version replaces it.

**Failed attempts** Ignoring an empty ACL only if the log has another of its version was rejected: a truncation between the two would apply the refused one again.
