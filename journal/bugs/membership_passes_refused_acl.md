# A membership change passes the refused ACL before it

**Found by** a model-run review of [the import's order of new members](new_member_passes_refused_revocation.md), and then reproduced on a node with a low disk.

**Symptom** An ordered request edited a ticket, moved its ACL to `group:legal`, and added eve to the previously allowed group, or removed her from the previously denied one.
The first two lines got 429, the third applied, and eve read the ticket. An import leaks only through the removal.

**Cause** The router writes memberships before it knows whether it will refuse an ACL with its edit.

**Fix** None. Writing such requests in stages [caused three other leaks, and was reverted](bulk_stages_regressions.md).
Either membership change can be a grant or a revocation, depending on every stored ACL of its organization. If it waits, so must the later lines that rely on it.
An import in which every removal waited would [withhold ordinary revocations](import_withholds_batch_of_revocations.md), and take [a request for each](restore_sends_request_for_each_member.md).

**Test** `membership_passes_refused_acl` and `import_lifts_deny_before_refused_acl`, expected failures.
