# How does a revocation get past a refused edit?

## The problem

Under overload, text is refused and permission changes are not. But a put carries both, and a source's changes depend on each other. a47f7d4 had
one mechanism for each symptom, and two expected failures remained:

- A put whose ACL revoked access was promoted, text included. Text had to be rationed, so the put after 1 MiB of others got 429 (`revoking_puts_exceed_their_allowance`).
- A grant behind a refused edit was refused too, after a lookup. An ACL that both granted and revoked was then late, and a membership passed it (`membership_passes_refused_acl`).

The ordering needed a header, `Genswitch-Ordered`, so the default was unsafe.

## The rule

An ACL may go ahead of its text if it hides the document until that text arrives. Then every permission change can be written, and nothing has to decide whether an ACL
grants or revokes. An exhaustive model of one document (902,303 states) fixed the details: the awaited version never falls, an unchanged ACL does not raise it, and so a membership change needs its
own `await_text`. Attribute updates got a second bound, since a grant would otherwise expose the attributes that a refused update was to remove.

## Options

| Question | Chosen | Rejected |
| --- | --- | --- |
| When is a put taken apart? | Only once its text is refused. Without overload there is one operation for each line, and nothing is hidden. | All permission changes first, then all text. No revocation would wait behind text of its own request, but every put before a membership line would be hidden for a moment, and a busy organization's answers always stale. |
| Who takes it apart? | The router, for its own refusals and the leader's alike. It costs one more round trip. | The leader too: the same logic twice. |
| Is the ACL always written? | Not if it changes nobody's access. | Always. A refused import has only new documents, and a feeder repeats its lists with each version, so their whole line rate would move into the class of revocations and into the disk reserve. |
| How does a router find the ACL in a body that it has refused? | A byte filter that empties `title`, `body` and `attributes`, followed by the ordinary handler. | `jsontext.Decoder.SkipValue`, which buffers a whole string of up to 64 MiB. |
| What does a failed permission change stop? | Its document's later lines, and its organization's across a membership line. | The whole request: one organization's dead partition would block every other's revocations. |
| Does a 409 make later grants wait? | [Yes, decided at apply](bugs/grant_passes_conflicting_put.md). | No, the first answer, which leaked. The reason was that a repeated, fenced mistake would make its document await version 1767225600000. |

## What the tests found

`ingest/model_test.go` sends random histories through the real writer and `register.Merge`, with refusals, lost replies, truncated records and splits.

- **A bug of mine.** If the reply to an optional ACL was lost, the retry found it stored, omitted it, and reported a plain 429 for a durable ACL. A record with an unknown attempt now has no optional ACL.
- **Planted bugs.** It caught 14 of 16. Leaving an ACL optional before a membership line is harmless there, since `await_text` hides the document anyway; a router test pins it. Sorting lines after a split
  proved unnecessary, and is gone.
- **Repeated lines.** a47f7d4 looked for a line's later winner only in the same record, which a truncation, a fence or a split could end. The marks are now computed once, over the window.

## Costs

Three nodes on one busy 32-core machine. Each cell is one bulk request, in three alternating runs.

| Request | a47f7d4 | Now |
| --- | --- | --- |
| 40,000 puts | 0.81, 0.73, 0.90 s | 0.64, 0.73, 1.08 s |
| 100,000 ACLs | 1.51, 1.66, 1.98 s | 1.21, 1.51, 1.72 s |
| 2,000 times a put and a membership, one partition | 0.12, 0.16, 0.16 s | 0.16, 0.18, 0.21 s |
| The same in an organization of four partitions | 0.13, 0.18, 0.13 s, unordered | **7.3, 7.5, 7.9 s** |

The last row is the price of order across logs: a round trip for each alternation. Hiding all of those documents first would take three rounds in all, but a lone `set_acl` has no text to
await. [It is now done for edits](deferred-edits.md).

With the cluster on four cores, 600 clients of one organization flooded it for 10 s, while one more sent a 1.1 MB put and then a revoking put in each request. One run each:

| Flood | Revocations refused, a47f7d4 | Now | Router's peak memory, before and now |
| --- | --- | --- | --- |
| Bulk puts | 5 of 14 | 0 of 20 | 345, 363 MiB |
| Bulk puts with ACLs | 3 of 16 | 0 of 12 | 452, 406 MiB |
| Single puts with ACLs | 6 of 61 | 0 of 66 | 243, 231 MiB |

The class of refused requests is still finite. A flood that fills it gets a plain 429, which `request_failures_total{class="refused edit"}` counts.
