# The router

All figures come from one shared 32-core machine that other builds were loading (load average 2 to 30), with 3 nodes and
2 routers on loopback. They show orders of magnitude. Each is one run unless it says otherwise.

## JSON

The API must reject unknown, repeated and wrongly capitalized fields and invalid UTF-8. `encoding/json` accepts the last three,
and turns invalid UTF-8 into U+FFFD, which would merge two document IDs. `go-json-experiment/json` rejects all four and reports
a JSON pointer for the error. It is also faster. `go test ./internal/router -run '^$' -bench BulkLine -count 3 -cpu 1`, on
synthetic lines of about 7 KB:

| Work for one line | MB/s in three runs |
| --- | --- |
| `encoding/json` | 82, 86, 84 |
| `go-json-experiment/json` | 259, 334, 400 |
| The same, then validation, SHA-256 and zstd | 91, 93, 87 |

Decoding is now about a quarter of a line's cost, so I did not write a decoder. One bulk request of 64 MiB of real text took
1.6 s from end to end, and the router's peak resident memory was 290 MB.

## Numbers in attributes

The first plan was int64 or float64, with a careful mixed comparison. That needs a rule for integers above 2^63, and two
encodings that must agree on `1e3`. An exact decimal whose bytes sort in value order has neither problem: equality and ranges
are `bytes.Compare`. It costs 8 bytes for a timestamp such as 1767225600. A filter with two conditions on six attributes takes
68 ns and allocates nothing.

## Memberships that change during a query

In an organization over several partitions, the memberships are in one log and the documents in others. The router resolves the
user, scores, resolves again, and repeats the scoring round if the membership timestamp moved. With the second resolution
removed, `TestRevokedUserNeverReadsLaterContent` found a leak in 3 of 3 runs. Comparing the sets of principals would not do: a
membership can be removed and restored around a secret edit.

Repeating can go on forever. The way out is that versions only rise: a hit with the same content and ACL versions in two rounds
had them when the principals were resolved between those rounds, so it was readable at that instant. I first took such a round
for a complete answer too. It is not: if the user joins group B and a document's ACL then moves from A to B, old principals miss
a document that was readable throughout. So this answer is marked stale, and is used only after 500 ms.

One client searching for 3 s, while other clients change that user's memberships:

| Changes a second | Queries | Median | Slowest | Stale |
| --- | --- | --- | --- | --- |
| 0 (seconds after a cluster restart) | 307 | 7.3 ms | 256 ms | 3 |
| 10 | 413 | 6.7 ms | 19 ms | 0 |
| 70 | 343 | 7.9 ms | 28 ms | 0 |
| 311 | 23 | 78 ms | 505 ms | 1 |
| 1,856 | 8 | 506 ms | 509 ms | 5 |

Each reply now carries the timestamp of the organization's last ACL write, which [proves such an answer complete](request-path.md)
after the second round.

## Closing partitions for the feed

A change can enter a page only when no partition can still commit an earlier one. The obvious rule is to read all clocks and
append a record to every partition that is behind the greatest. But that record takes its leader's wall clock, which is then the
greatest, so polling an idle cluster would append forever. The router instead merges first, and closes a partition only when a
real change waits for it.

`caught_up` has a similar trap. Reading up to the clocks seen at the start is not enough, because the log is compacted: a
register that is overwritten during the request moves past that bound, and neither value is in the page. So each partition must
once be read up to the clock of the same reply. `TestFeedMissesNothing` writes between any two calls to check both rules.

## Overload

One shared pool with priority thresholds would let a few 64 MiB requests hold the memory that revocations need. Each class has
its own pool instead. With 32 clients sending 32 MiB bulk requests to one router for 6 s, 73 requests were admitted and 88
refused. Meanwhile 398 ACL writes through that router all succeeded, with a median of 7 ms and a p99 of 155 ms. Peak resident
memory was 1.5 GB, about three times the bulk budget, which counts request bytes and not garbage.

A put can revoke too. Three options, judged without measurement:

| Option | Problem |
| --- | --- |
| Give every put with an ACL the priority of a permission change | Most puts repeat their ACL, so a mail loop would flood that class. |
| On refusal, write the ACL alone | 429 promises that nothing was applied, and a content conflict must refuse the ACL too. |
| On refusal, read the current ACL and promote the put only if it narrows access | One more read under overload. Chosen, with 32 slots. |

## Cursors

A cursor carries the first page's statistics. The first version only authenticated them, but document frequencies count
documents that the user may not read, and applications pass cursors to browsers. They are now encrypted as well.
