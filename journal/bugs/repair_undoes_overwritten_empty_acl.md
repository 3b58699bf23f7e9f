# A confirmed repair undid an empty ACL that the log still had

**Found by** an independent model-run test of [the search of the log](repair_ignores_logged_revocations.md).

**Symptom** Under 0.1.0, an ACL was emptied at version 9 and then got stuck. A repair with the ACL of version 7 and `min_stuck_version` 7 or 9 let the revoked user read again.

**Cause** An empty ACL that precedes the stuck one may have got 409, so it counted as an ordinary write, which `min_stuck_version` discards.

**Fix** Where the repair would discard it, it counts as a removal, unless the log has an earlier ACL of its version. The repair applies it, and is `superseded`.

**Test** `TestRepairAppliesARemovalThatOnlyTheLogHas`.

**Cost** If the log was truncated between a mistaken ACL and a refused empty one of the same version, the register needs a second repair.
