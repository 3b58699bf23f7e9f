# Should a long text's acknowledgment wait behind a large one?

## The problem

A log of 1.9 MB that is put behind 8 MB of Base64 was in no answer for 9 s after its acknowledgment (`attachment_delays_large_ticket`, from an independent model-run check of
[the fix for small edits](bugs/attachment_delays_other_tickets.md)). No query can index such a text, so it waits for the next round. Its acknowledgment waits only a second, since it is under 2 MiB.

## Attempt

Commit 4868d16d delayed the acknowledgment of an organization's texts of over 128 KiB for up to 6.5 s while its round waited for a large text. The bound was still missed if both texts took over 11 s to index.
It [delayed the revocations behind such a put](bugs/attachment_delays_bulk_revocation.md), because a router writes a dependent line only after the reply.

## Decision

The attempt is undone: a late revocation is worse than a late text. [A worker now indexes the text ahead of its round](bugs/attachment_delays_large_ticket.md). A put of over 2 MiB still delays the dependent lines of its own request in that way (`large_put_delays_bulk_revocation`),
except the permission changes that [share its record](bugs/large_put_delays_revocation_of_its_partition.md).

A leader that skips the wait before a permission change would miss the visibility bound instead. The router would have to wait after the request's last record, with a new call to each edited partition. That was not built.
It would also remove the pacing of the request's later puts, which would then get 429.
To close the later memberships first would need no new call. But a closure at the stored version outlasts its line, and a closed ACL hides its document from the remaining readers.
