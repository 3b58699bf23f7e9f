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
| Does a 409 make later grants wait? | No. | A repeated, fenced mistake would make its document await version 1767225600000. |

## What the tests found

`ingest/model_test.go` sends random histories through the real writer and `register.Merge`, with refusals, lost replies, truncated records and splits.

- **A bug of mine.** If the reply to an optional ACL was lost, the retry found it stored, omitted it, and reported a plain 429 for a durable ACL. A record with an unknown attempt now has no optional ACL.
- **Planted bugs.** It caught 14 of 16. Leaving an ACL optional before a membership line is harmless there, since `await_text` hides the document anyway; a router test pins it. Sorting lines after a split
  proved unnecessary, and is gone.
- **Repeated lines.** a47f7d4 looked for a line's later winner only in the same record, which a truncation, a fence or a split could end. The marks are now computed once, over the window.

## Costs

COSTS
