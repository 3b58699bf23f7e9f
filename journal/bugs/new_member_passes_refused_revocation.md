# An import added a member while the revocation before it was refused

**Found by** an independent model-run test of [ordered import requests](import_reorders_direct_lines_under_overload.md), which caused it.

**Symptom** A file edited a ticket, moved its ACL from `group:agents` to `group:legal`, and added eve to `agents`. With a low disk, the import failed, and eve found the ticket.

**Cause** The router refuses an ACL that both grants and revokes together with the refused edit. The membership applied.

**Fix** The import sends an `add_member` only after every earlier batch has succeeded in which a `set_acl` of its organization follows another line of its document. That includes backups.

**Test** `TestNewMemberWaitsForAnACLThatMayBeRefusedWithItsEdit`.

**Cost** An organization that alternates between those three kinds of line takes a request for each round, and a backup of live traffic can do that.
On loopback, before the rule was limited to the organization, an independent model-run test restored 2,000 rounds in 8 to 10 s instead of 0.16 s, and 55 MB with a round for every 25 puts in 10 s instead of under 1 s.
The lines behind a waiting member wait too, revocations included.

**Limits** A program that sends ordered or replayed lines itself must keep that order, as docs/overload.md says. A removal from a denied group still passes a refused ACL, since it is usually a revocation.

**Rejected** Writing a request's `add_member` lines last in the router: [that leaks for denied groups](import_exposes_old_text_until_its_end.md).
Keeping the order only after a first 429 would be fast, but leaks in the request that gets it. The router can refuse a member with the ACL only if it writes the rounds in turn too, which [was tried and reverted](bulk_stages_regressions.md).
