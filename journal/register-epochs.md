# One merge function for registers

## Problem

A repair lowers a version, so it must not undo a write that the stuck version had superseded. [Earlier designs](repairs.md) made each register remember
past writes, and guessed which were mistakes: a version from 10^9 and 100 times another was "implausible". Eleven known issues came from that, and every edit paid for the history.
Separately, an ACL that applied without its put exposed the previous text.

## Design

A repair closes the register, and only then is the source read. That read includes every earlier write, so no history is needed. An ACL stores the version of the text that it was written for.
Both rules had exhaustive models. These are the points that the models left open; a model reviewer who had not written the design supplied several of the counterexamples.

| Question | Rejected | Chosen |
| --- | --- | --- |
| Who owns the awaited version? | The ACL. Put 900 with a new ACL, repaired to 8, stays hidden for ever. And a repair of the ACL would expose the old text. | The content's epoch. |
| Does a superseded ACL raise it? | No. With a stuck ACL, the later repair then grants the old text. | Yes, except to a fenced version. |
| Are attributes awaited? | No. A grant after a refused attribute update exposes the old attributes. | A second bound. |
| Does a fenced removal close the register? | Always: a delayed attempt of a mistaken delete hides a document after its acknowledged repair. Never: a source that reaches a small fenced version has its revocation refused while access continues. | Unless it equals the discarded write. Any ACL and any membership write count, since they can revoke too. |
| What reopens it? | A repeated completion, which may be older than the refused revocation. | A write of at least the refused version, or a new repair. |
| Does a version conflict of the text still write the ACL? | Yes: new readers would get the other text of that version. | No, as before. |
| The repair token | Random bytes from the router, which a client's retry does not have. | The timestamp of the first step. |
| Order of restored lines | A file and line number for each register. They were in the first format, and would have stayed in every row. | The restore orders its lines, and an install overwrites. |

Two limits remain. A correct delete at exactly the version of a mistaken delete gets 409 and closes nothing, because the two are equal. And if two different mistakes
had one version, a repetition of the overwritten one can close the register, which then needs another repair.

## Hiding a document

| Option | Verdict |
| --- | --- |
| Remove it from the catalog | Every generation would index it again, and scores would depend on refusals. |
| A flag that each hit checks | It adds work to every query for a rare state. |
| An empty allow list | `stale` needs the real list, and the index of grants would have to follow each change. |
| **`everyone` as an additional deny** | The check of a hit has no new step. |

`stale` ignores the query, or it would reveal the words of the hidden text. It travels in its own field, since a router retries a stale answer on another replica, which cannot help here.
A closed membership gives a user a second set of principals, for deny lists.

## Old records

The old rules moved to `store/legacy`, where they change one row in memory. Positions, texts and ACL rows follow from the difference between two rows, by the same code for all record versions.
The tests of their semantics were deleted. Four digests from earlier commits replace them, and cover 97% of the package's statements.

The new digest of all rows first differed by one text. Its generator had sent a record of version 0 after one of version 3, which no log has, and a47f7d4 leaks a text then.
With the generator corrected, the digest was computed again on a47f7d4, and is equal.

## Measurements

`go test ./internal/node/replica/store -run '^$' -bench ApplyEdit -benchtime 200000x -cpu 2`, five alternating runs on a 32-core AMD EPYC at a load of about 30.

| | a47f7d4 | After |
| --- | --- | --- |
| CPU for an edit, µs | 40.7, 45.0, 45.7, 45.1, 44.1 | 33.0, 35.8, 36.9, 37.4, 35.1 |
| Allocations, and their bytes | 34; 4,200 | 17; 2,011 |
| Catalog's check of a hit (`BenchmarkAccept/acl`), ns | 309, 311, 282, 311, 298 | 326, 300, 298, 319, 304 |
| Catalog bytes for each document: one organization; organizations of 10 documents | 63.5; 292 | 63.5; 324 |
| Lines that apply a new record | 2,515 | 1,147 |
| Lines only for old records | 510 | 2,344 |

Three earlier pairs of `BenchmarkAccept/acl`, at a load near 50, gave 419, 399, 391 and 533, 407, 577 ns. The machine was never idle, so a cost of a few percent is not excluded.

The ported models drive the real `Merge`: 2,444 states for each kind of register, and 122,456 and 64,192 for the bounds, with deletes added and three changes instead of four.
All 16 weaker variants have a counterexample. Of 19 bugs planted in the code, the tests first caught 18. They missed ignored deny-only principals, because nearly every check resolved the user locally; half now use transferred ones.
