# A node with a saturated link kept leading

**Found by** an independent model-run test of scale.

**Symptom** A rollback stayed at 202 for the partitions that it led, and their revocations got 503.

**Cause** Followers kept receiving late messages, so none campaigned.

**Fix** It resigns by [the rule for overdue leaders](append_lane_failure.md).

**Test** `TestLeaderThatCannotReplicateResigns`.

**Cost** That of the rule.
