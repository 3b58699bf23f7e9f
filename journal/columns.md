# Columns, groups and range facets

## Problem

A search with a total, a sort or facets decoded the catalog's entry of every match. That took 150 ns a match in the order of ordinals, and 400 to 1,000 with facets or a cold CPU cache.
In `helpdesk` traffic on 100,000 documents, lists were 10% of the queries and 39% of the engine's time. `group_by` and date facets would have cost as much.

The roofline is one sequential read of a few bytes for each match and condition: about 1 ns, or 5 ns for a list with permissions, two conditions and a sort.

## Options

Only the last was built. The other costs are estimates.

| Option | Why not |
| --- | --- |
| Columns in the segments, as in Lucene | An edit of attributes or an ACL indexes nothing here, and must hold at once in every generation. Builds would also write more. |
| Sorted dictionaries that are rebuilt, with later edits checked one by one | At four edits for each list, the rebuilds and the checks cost 180 µs a list on 100,000 documents, as much as the list itself. |
| Columns that apply maintains | Every attribute of every organization would take 8 bytes a document, of a budget of 100, and slow every write. |
| **A cache of cells that searches fill** | Chosen. It has no build, no background work and no format. A page of the catalog gains 16 bytes for 64 documents, by which a reader finds the cells that a write has changed. |

[The design](../docs/development/search.md#lists-and-columns) has its own page. Cells are 63-bit hashes under a secret seed, so no dictionary has to be kept. A collision could change a count, but not show a document, since each hit is checked against its own entry.

## Result

Milliseconds that the node works on one search through HTTP, with 25 hits and their snippets, which alone take 0.7. The organization has 100,000 documents of real text, nearly all of which match.
Each figure is the median of five searches. The two versions alternated three times on one core of a loaded AMD EPYC guest.

| Search | 3ba1ef93 | Now | Its first run, which fills the columns that earlier rows have not |
| --- | --- | --- | --- |
| Status and date filter, newest first, total | 59; 55; 41 | 2.8; 3.4; 2.3 | 44 |
| Sorted by a status | 47; 43; 41 | 3.8; 3.3; 3.0 | **163** |
| Sorted by one of 20,000 names | 32; 31; 30 | 4.9; 4.2; 4.9 | **230** |
| Two facets | 105; 94; 88 | 3.6; 3.5; 3.7 | 24 |
| A word, ranked, with a total | 15; 15; 17 | 2.7; 2.8; 2.9 | |
| A word, ranked, of one requester | 42; 41; 42 | 4.0; 3.9; 4.4 | 19 |
| `s*`, newest first, total | 99; 100; 95 | 17; 18; 18 | |
| `"of the"`, newest first | 32; 34; 34 | 8.4; 8.0; 7.9 | |
| Counts by month in a time zone | | 4.0; 4.2; 4.0 | |
| A word, ranked | 1.0; 1.1; 0.9 | 0.9; 0.9; 0.9 | |
| The same, grouped by ticket | | 0.9; 1.1; 1.0 | |
| The same with a total of 25,000 tickets | | 6.1; 5.3; 5.9 | 26 |
| The same by four statuses | | 12; 10; 14 | 33 |

On 1,000 documents every row takes 0.5 to 1.0 ms, and `s*` 2.2. The `search` command takes 40 ms on either organization.

Lists in the engine benchmark's `helpdesk` traffic fell from 3.8 to 1.1 ms, and in another pair of runs from 5.1 to 1.5, with equal results.

| Cores of nodes and routers for the live load, seeds 21 to 23 | `standard` | `helpdesk` | Ratio | Target |
| --- | --- | --- | --- | --- |
| `bench rebuild --cores 6 --nodes 3 --documents 150000 --organizations 20`, with two generations | 2.11; 2.30; 2.13 | 2.32; 2.24; 1.92 | 1.10; 0.97; 0.90 | 1.5 |

Larger organizations were not run in a cluster, and neither was the earlier code.

Columns cost no index bytes and no build time. **The first sort by a string is up to seven times slower than before,** because of the collation, and so is every such sort if the cache is too small for the node's busy lists.

## Groups across pages and partitions

Documents are spread by their IDs, so a group can have matches in every partition.

| Problem | Options | Choice |
| --- | --- | --- |
| A later page must omit earlier groups | Ranking all earlier pages again repeats a group once its documents change. Asking the other partitions for better hits takes further rounds. | The cursor carries a hash of each group, up to 10,000. |
| The total counts distinct groups | Sending every hash takes up to 4 MB for each partition. Refusing large totals would fail the first page of a broad search. | Each partition sends the hashes below a cutoff. The total is exact if none is cut, and otherwise marked as an estimate. |

In one run on 20 partitions, 130,000 groups were estimated as 129,878, and 70,000 were counted exactly.

## What failed

| Attempt | Result |
| --- | --- |
| `collate.Numeric` of `golang.org/x/text` | It sorts `P0 urgent` after `P1 high`, and `v1.0.1` after `v1.10`. Digits now get their length in front before the collation. |
| Finding all matches before a sort | `"of the"` took 47 ms against 35, because every phrase was verified twice. The intersection of the positions now checks the field's bounds itself. |
| Only an ordinary ranking for a selective filter; for few groups | 24; 40 ms in `BenchmarkLists`, since the page never fills. Both switch to columns after a fiftieth of the documents. |
| Prefetching the entries of few groups | 44 ms against 40 |

## Checks

`reference/lists` computes filters, sorts, groups and facets from decoded JSON. Random requests are compared with it in `replica/listing`, on old, new and stale views that share one cache, and through HTTP on a whole and a split organization.
The first of these tests caught each of 14 injected bugs.

## What remains

A match costs 7 to 20 ns in `BenchmarkLists`, against the roofline's 5: cells are 8 bytes where one would often do, and the loops are scalar. Few groups still propose every match to the ranking.
