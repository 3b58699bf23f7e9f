# What an edit and a hit cost in a replica

## Problem

The live load of `standard` took 8 to 9 cores, against a target of 3. An edit took 4,750 µs in all processes together, against an estimated floor of 1,020.
Of that floor, each replica gets 21 µs for apply, 55 for indexing and 67 for merges, which are their costs in a bulk load.

## Method

`bench costs --nodes 3 --routers 1 --cores 6 --organizations 100` ran on ext4 under `perf record -e cpu-clock -g`, with a quarter of the load of `standard`: 450 queries
and 188 edits a second. Figures are **thousandths of a core**, so 1 is 1.8 µs for each edit on each replica. The virtual machine (AMD EPYC) was shared, and its host stole up to
a third of the time. At this low rate, little is batched, so an edit cost 7,900 µs. Stages whose code did not change varied by up to 30% between runs.

Apply took 220 µs here and about 30 in a bulk load. The difference is mostly cache misses, so a warm benchmark ranks the options wrongly.
`BenchmarkColdApply` evicts the CPU caches before each edit.

## Result

Alternating runs with 100,000 documents, without and with the changes below. Both versions still spread an organization's queries over all replicas.

| | Edits alone, before | After | Live load, before | After |
| --- | --- | --- | --- | --- |
| Indexing | 127; 110; 118 | 71; 63; 68 | 170; 159; 170 | 160; 122; 159 |
| Merges in the node | 0; 0; 3 | 0; 0; 0 | 49; 43; 48 | 34; 27; 40 |
| Merges in workers, mostly of the load's segments | 125; 77; 78 | 93; 49; 18 | 0; 26; 85 | 0; 0; 9 |
| Apply | 120; 135; 115 | 108; 110; 96 | 124; 121; 130 | 123; 117; 105 |
| Of that, the memtable | 29; 32; 28 | 18; 16; 17 | 34; 30; 33 | 26; 20; 21 |
| Of that, reading the row | 37; 42; 33 | 34; 35; 30 | 36; 36; 40 | 32; 33; 29 |
| Estimating the work of ACLs | 22; 22; 24 | 0; 0; 0 | 18; 20; 21 | 1; 1; 0 |
| Writeback of texts | 24; 29; 29 | 1; 2; 2 | 18; 25; 29 | 2; 1; 1 |
| Hits: snippets | | | 40; 40; 40 | 33; 29; 32 |
| Hits: zstd | | | 66; 67; 68 | 69; 59; 66 |
| Hits: finding and reading the text | | | 48; 41; 44 | 49; 42; 42 |
| Routers, almost unchanged, which shows the machine's speed | 189; 214; 205 | 190; 164; 147 | 438; 428; 423 | 455; 366; 331 |
| µs for an edit, in all processes | 8,095; 7,723; 7,848 | 6,737; 6,399; 4,850 | | |

The second and third runs of the new version had a faster machine, so only the first pair compares equal conditions: an edit fell by 17%, and the stages above by 12% under the live load.

## Each change by itself

| Change | Gain | Cost |
| --- | --- | --- |
| **A batch of edits is indexed in the node.** From 8 documents and 64 KiB it had gone to a worker process, usually a new one, while a query waited. | The row "Indexing" | Up to 128 KiB of indexing on a query's goroutine |
| **The leader reads no row to estimate the work of wide ACLs,** unless the organization has had one. | Its row | A set of those organizations |
| **Texts are written back after 256 KiB or 1 s,** not every 20 ms. | Its row | None measured |
| **About 60 edits enter the memtable together.** | Cold apply: 197 and 205 µs, then 153 and 152 | Any iterator, snapshot or flush inserts them first. That is frequent, so a cluster gains less than half as much. |
| **A ring of recently written rows.** | Cold apply: 233 and 253 µs, then 197 and 205 | 4 MiB a core. It gains little in a run of 25 s, in which few documents are edited twice. |
| **The catalog has each text's location.** | None here, where the previous cache of locations held every document. On a full node, that held one in 15. | 9 bytes for each document, in place of 4 MiB a core, and a scan of the locations when a partition is loaded |
| **A small sparse segment waits for its tier.** Such rewrites were 4.2 of the 10.6 MB that nodes merged themselves. | The row "Merges in the node" | Dead documents stay longer, within a third of the index |
| **Snippets:** no search for occurrences of a single term; prefixes select words too; case is folded by words of 8 bytes. | `BenchmarkSnippet`, µs, one run: `or` 6.5 to 5.0, `and` 5.3 to 3.2, phrase 10.5 to 9.7, prefix 7.2 to 4.4, paragraph 25.6 to 16.3 | |
| **The names of a user's principals are looked up in step,** so their cache misses overlap. | Within the noise | |
| `SingleDelete` for garbage keys | Not measured again: [6% of the store's cost](write-path.md#the-stores-cost-of-an-edit) | |
| The router compresses a body without copying it; a node's batches may total 8 MiB a core, not 2. | Not measured | The gate can wait for more batches on a node with thousands of organizations |

## Why there is no mutable tail

The plan was a searchable structure in memory, in place of a small segment for each edit. **It was not built.** These measurements bound what it could gain.

- Exact scores need every document's lengths before the next query, so a tail must still read, decompress and analyze each edit. That is 62 of the 150 that rounds took.
- A tail is later written as a segment. I had expected that to cost as little as in a build, about 8 ns a byte. But a small segment's cost follows its distinct terms: in the cluster, rounds of two
  documents on average took about 50 ns a byte, and rounds of eight 39 (times and bytes are from two runs with one seed).
- One evaluator can read a tail only if each query encodes its terms as a segment. A preferred replica gets about five lookups for each edit, at an estimated 10 to 30 µs each.

In one process with warm caches, for Zipf-distributed edits, µs for each edit in two runs:

| Edits in a round | Indexing | Merges | Five queries of the resulting segments |
| --- | --- | --- | --- |
| 1 | 156; 146 | 186; 177 | 413; 373 |
| 1, with 8 segments a tier, not 16 | 151; 142 | 238; 241 | 350; 337 |
| 17 | 84; 77 | 76; 66 | |
| 64, too few rounds for a second merge | 36; 48 | 18; 23 | |

So an ideal tail of 64 documents would save an estimated 250 µs for each edit, on the one replica in three that is searched, and only in the active generation. That is about 0.2 cores of `standard`.
It would need a second representation of prefixes and identifier markers, and would replace no mechanism, since bulk loads and builds need rounds and merges.
Batches of 64 on the other replicas would save about as much, but a hedge or a failover would first index its batch, for an estimated 3 ms in each partition.

## Other options

| Option | Verdict |
| --- | --- |
| Apply takes the whole row from the catalog | Not built. It would remove the remaining 33, but needs 29 more bytes for each document: the digest, a hash of the ID, three numbers and an index by key. A defect of the catalog would also reach the store, with which the audit compares it. |
| Row-oriented blocks; single-level indexes in Pebble | `BenchmarkStore/short` with 400,000 documents, one run each: 79 and 81 µs an edit, against 81. |
| No compression in Pebble | 69 µs, but a third more disk for short documents. |
| A cache of decompressed texts, or of snippets | Even without a size limit, 25% of the hits repeated a text and 8% a match, among 150,000 documents. |
| Reading only a snippet's frames | Not built. A hit's record had a mean of 3.4 KB and a p99 of 26 KB, and each frame would need a checksum. A hit in a document of megabytes still reads all of it. |
| A cache of resolved users | Not built. Resolution takes about 20, and memberships or names of a large organization change several times a second. |

## What is left

Under the live load, with each organization's queries on one replica (one run):

| Stage | Measured | Floor | Next step |
| --- | --- | --- | --- |
| Indexing | 135 | 31 | A cheaper path for the terms of a small segment, most of which occur once |
| Merges, with the workers' 76 | 110 | 38 | The same; followers could copy large merges |
| Apply | 109 | 12 | A location in the document's row would remove four of an edit's eight keys |
| Hits | 150 | 77 | 40% of zstd builds each frame's tables, which the library cannot omit |

A short run has almost no compaction or collection of text files. In `BenchmarkStore/long` they take an estimated 35 µs and a measured 29 µs of an edit's 122, and collection is unchanged.
