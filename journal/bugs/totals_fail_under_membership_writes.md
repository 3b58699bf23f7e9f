# Membership writes made totals and recent lists fail

**Found by** an independent model-run test of permissions.

**Symptom.** In a split organization, under 50 membership writes a second made searches with `total` or `facets` end in 503. With edits too, so did lists sorted
by the last update (`recent_list_fails_under_membership_writes`).

**Cause.** A count was accepted only if the memberships stayed unchanged for a whole round. A page needed that, or only hits from before the baseline, which the
newest document never is.

**Fix.** Partitions report the last write to a counted document, so counts have the rule of hits. From the fourth round of an overdue search, partitions omit
documents written after the baseline, and the answer is stale.

**Test.** `TestCountIsExactUnderMembershipWritesAlone`, `TestOverdueSearchOmitsConstantlyWrittenDocuments`, `TestScoringOmitsDocumentsWrittenAfterTheBound`, and
the exhaustive model of the coordinator.

**Cost.** A count decodes each match's catalog entry.
