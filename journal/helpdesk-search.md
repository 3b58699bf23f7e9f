# Helpdesk search: prefixes, totals, sorting, HTML, erasure and repair

Every figure is one run of a Go benchmark on a shared 32-core AMD EPYC at a load average of 100 to 160. They show ratios, not limits.
Alternatives without a figure were rejected by reasoning and not built.

## Prefixes, totals and sorting

The engine prunes by score bounds. A total and an order by attribute need every match, and a prefix has no useful bound.

| Option for prefixes | Verdict |
| --- | --- |
| Expand to the best N terms | The expansion depends on segments and partitions, so results would too. |
| Score the expansions as one term | Its document frequency needs a union of postings in the statistics round, and again for scoring. |
| A constant weight for the title and one for the body | Chosen. No statistics and no cap, and cursors are unchanged. It ranks coarsely: a lone prefix gives three scores. |

All three features use a second evaluator, which builds a bitmap of matches for each segment. An ordinary query pays one branch.

`go test ./internal/engine/search -run xxx -bench Exhaustive`, 60 Zipf words a document, one segment, no permission check:

| Query | 1,000 documents | 100,000 documents |
| --- | --- | --- |
| The most frequent word, top 10 (ordinary) | 0.05 ms | 0.28 ms |
| Prefix of three characters | 0.03 ms | 1.0 ms |
| Prefix of one letter | 0.21 ms | 11 ms |
| A frequent word and a prefix of one letter | 0.40 ms | 8.5 ms |
| Total of the most frequent word | 0.02 ms | 2.5 ms |
| That word, newest first, in one pass | 0.42 ms | 30 ms |
| The same in 32 interleaved passes | 0.40 ms | 5.1 ms |

Sorting was the worst gap. When dates rise with document numbers, each document beats all earlier ones and enters the page. Interleaved
passes find a good cutoff in the first one. A reversed scan would only have moved the worst case to "oldest first".

A prefix costs one pass over its terms' postings, so it grows with the text of the organization. Nothing caps it but the request's timeout.

A total cannot use the fallback of a query whose user's memberships keep changing, which proves only the hits readable. It repeats the round instead.

## HTML

Offsets refer to the source, so `analyze` and `explain` need no second copy of the text. A snippet parses the body from its start up to the
match, since an excerpt may begin inside a script. Storing the visible text would avoid that, but texts are shared by all generations.

`go test ./internal/engine/analysis -run xxx -bench AnalyzeHTML`, three elements in every 120 bytes:

| Body | Without `strip_html` | With it |
| --- | --- | --- |
| 240 bytes | 204 MB/s | 21 MB/s |
| 7.2 MB | 397 MB/s | 41 MB/s |

That gap of ten times remains. In a profile of the large body, the HTML tokenizer takes 40% and the copying of visible text 22%. Text without a `<`, such as most titles, has since bypassed the tokenizer; that gain was not measured.

## Erasure

- The marker is in the partition's state and not at a key, because both halves of a split need it. Each record rewrites that state, so a
  partition with thousands of erased organizations would want a table instead.
- The first plan erased the home partition first, so that the feed would show the erasure at once. That removes memberships while documents
  remain elsewhere, and a user denied through a group could then read them. Home goes last.
- Registers are deleted one by one and not by range: hashes can collide, their positions are scattered, and running queries still need the texts.
  `go test ./internal/node/replica/store -run xxx -bench EraseOrg` (store only, in memory): 0.5 ms for 100 documents, 210 ms for 100,000. The partition
  applies nothing else meanwhile; by extrapolation, about 1 s at the split limit of 500,000.

## Repair

| Option for the feed | Why it fails |
| --- | --- |
| A flag on the repairing write | The next write takes it out of the feed, and a copy stays stuck. |
| "Lower the version if it is the stuck one" | A copy may hold an earlier mistaken version, or another value at the new one. |
| An unconditional reset | A retried line would wipe later writes. |
| A reset with a count, as a register of its own | Chosen. It is idempotent, and a second repair raises it. |

The source applies the count and the write as one update: a membership that was briefly absent would lift a deny. A copy applies them as two lines.

A randomized test of source and copy passed, and still missed a bug that reading the code found. A put in the feed carries the current ACL, which
could conflict with the copy's ACL before the reset, and the content was then refused. Such a put now omits the ACL (`TestPutInFeedOmitsACLOfLaterRepair`).

The history checker and the chaos runner model none of these operations.
