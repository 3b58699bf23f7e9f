# A replayed membership passed the refused ACL before it

**Found by** a review of [the import's order of new members](new_member_passes_refused_revocation.md), and then reproduced on a node with a low disk.

**Symptom** An ordered request edited a ticket, moved its ACL to `group:legal`, and added eve to the previously allowed group, or removed her from the previously denied one.
The first two lines got 429, the third applied, and eve read the ticket. An import leaked through the removal too.

**Cause** The router wrote memberships before it knew whether it would refuse an ACL with its edit.

**Fix** The router writes replayed and ordered lines in stages. A membership follows such an ACL by a stage if the ACL replaces another one, and a removal only if that one has a deny.
The router asks the partitions for both facts behind a read barrier, and assumes them without a reply. A later line passes a membership only if it cannot rely on it, so a request without denies usually has at most two stages.
After a 429, the organization's later stages apply only deletes and ACLs that admit no new reader. Direct lines are unchanged.

**Test** `TestMembershipIsRefusedWithTheACLBeforeIt`, `TestComparisonFindsDocumentsWithoutAnACLOrADeny`, and `TestReplayedLinesGrantOnlyAccessThatExisted`, which checks every intermediate state of random requests.

**Cost** A lookup for every 125 such ACLs, in a request that has memberships. An addition to a denied group is a revocation, and can now get 429. So can later lines of that user, and a revoking put with a deny.
A comparison of `FindRevokingPuts` without an ACL has a new meaning; no message changed.

**Open** An import's removal in a later batch still passes (`import_lifts_deny_before_refused_acl`, an expected failure). The import does not know the stored ACL, and
making every removal wait would [withhold ordinary revocations](import_withholds_batch_of_revocations.md). A request with a `reset_*` line has one stage, since a reset of 0.1.0 must be written with its value. An import sends those apart.
