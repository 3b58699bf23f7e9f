# How do puts and memberships alternate across partitions without a round trip each?

## The problem

A membership change is ordered with every other line of its organization. Across logs, each alternation costs a commit: 2,000 pairs in four partitions took about 3,000 of them.
Strict order has no cheaper form, unless reads wait for a transaction.

## Options

| Option | Verdict |
| --- | --- |
| No order, as in a47f7d4 | It leaks. |
| Reorder lines whose groups differ | Nested groups and the stored ACL decide that, and the usual request names one group throughout. |
| Hide every document first | Another sender's put ends the wait, and exposes the document under the ACL that was to be replaced. |
| **Hide first, only for edits that change no stored lists** | Three rounds. Each state in between is one that a 429 produces too. |

The first round sends one `await_text` for each document. Its partition declines if the lists would change, and those lines keep their positions. A new document needs no hiding.
Up to 16 alternations nothing is hidden, since they cost about 0.1 s.

## Measurements

One request of 2,000 puts, each followed by an `add_member`. Three nodes on 8 cores of a busy machine, data in memory; seconds, in three alternating runs.

| Puts | a47f7d4, unordered | Ordered | Deferred |
| --- | --- | --- | --- |
| New documents | 0.41, 0.21, 0.15 | 8.7, 10.6, 9.9 | 0.60, 0.46, 0.26 |
| Edits with unchanged lists | 0.42, 0.12, 0.10 | 11.9, 13.5, 10.0 | 0.61, 0.44, 0.72 |
| Duplicates | 0.23, 0.07, 0.07 | 9.9, 8.6, 10.9 | 0.18, 0.13, 0.43 |
| Each changes its lists | 0.34, 0.37, 0.40 | 9.2, 10.4, 9.1 | **9.6, 8.6, 10.8** |

The last row still pays for its order, as do deletes and `set_acl`. The cost elsewhere: edited documents are missing from answers, which are `stale`, for the duration of the request, or until the retry if it fails.

## What the tests found

Two of four injected bugs passed the model test, whose histories spread over three documents. A test with one document and three successive requests then failed without any, on **an older leak**.
A deleted document allowed u. Two puts got 429: the first denied u, and the second allowed u again. The leader omitted the first ACL, since the document had no text. The second repeated the stored lists, and so
awaited nothing. The retry of the first put then showed u its text. An ACL is now omitted for a document without text only if the stored one allows nobody.
The new test catches one of the two bugs. The other defers deletes too, for which it finds no leak.

## Later change

The deferral let another sender's older put or ACL reach a new member, and [is deleted](withheld-lines.md).
