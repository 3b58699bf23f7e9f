# An import added a member while the revocation before it was refused

**Found by** an independent model-run test of [ordered import requests](import_reorders_direct_lines_under_overload.md), which caused it.

**Symptom** A file edited a ticket, moved its ACL from `group:agents` to `group:legal`, and added eve to `agents`. With a low disk, the import failed, and eve found the ticket.

**Cause** The router refuses an ACL that both grants and revokes together with the refused edit. The membership applied.

**Fix** The import sends an `add_member` only after every earlier batch has succeeded in which a `set_acl` follows another line of its document. That includes backups.

**Test** `TestNewMemberWaitsForAnACLThatMayBeRefusedWithItsEdit`.

**Cost** A file that alternates between those three kinds of line takes a request for each round. The lines behind a waiting member wait too, revocations included.

**Limits** A program that sends ordered or replayed lines itself must keep that order, as docs/overload.md says. A removal from a denied group still passes a refused ACL, since it is usually a revocation.

**Rejected** Writing a request's `add_member` lines last in the router: [that leaks for denied groups](import_exposes_old_text_until_its_end.md).
