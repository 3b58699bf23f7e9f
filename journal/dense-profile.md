# What does a node read when its indexes exceed its memory?

## Problem

At 6 TB a node holds 180 GB of text in 32 GiB, and every run on many machines has fitted in memory. More build workers, tables of statistics and the scanner
for long queries had never run with little memory. The profile [`dense`](../docs/development/bench.md#indexes-larger-than-memory) now counts a paging cluster's reads.

## Method

    sudo genswitch bench rebuild --profile dense --documents 300000 --node-memory-mib 640 --seed 5501 --warm-up 20s --serve 12s --binary BINARY

That is 2.0 GB of text, and 8 GB of files. **The whole profile was not run,** for lack of disk. A node's own memory does not shrink with its corpus, so 640 MiB leave its index cache
a similar share: 120 to 160 MB for an index of 750, and 45 to 85 with two generations. The three nodes had 3 cores and one virtual disk, on a machine whose load average was 30 to 230.
**Trust the counts, and not the times.** Each row is one run, all have one seed, and reads include edits, merges and the build.

## Results

| Run | Reads a search: warm-up | Build | First 5 s after the three switches | After those 5 s | Reads in the build | Workers' bytes over the text files | Build, s | Query p99 of the worst 10 s, ms |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| dabfccc8 | 46 | 122 | 73, 89, 67 | 42, 72, 49 | 455,000 | 4.23 | 48 | 219 |
| 9891a3f2 | 47 | 106 | 63, 55, 55 | 41, 45, 39 | 436,000 | 1.09 | 53 | **3,661**, and 183 refusals |
| 4eef9f0e, warm-up of 80 s | 34 | 138 | 81, 69, 46 | 42, 46, 43 | 237,000 | 1.02 | 22 | 200 |
| **Tables from copies** | 41 | **81** | 50, 67, 60 | 41, 47, 36 | **110,000** | 1.03 | 17 | Not checked; 392 in the worst 2 s |
| The same, with 6,000 reads and 100 MB a second for each node | 44 | **73** | 58, 65, 56 | 42, 55, 41 | **123,000** | 1.01 | 22 | 102; **177** for the largest organization |
| Earlier merges, warm-up of 80 s | 65, falling to 37 | 108 | 65, 58, 57 | 47, 46, 44 | 244,000 | 1.03 | 29 | Not checked; 819 in the worst 2 s |
| Both changes, warm-up of 260 s | 50, falling to 22 | 63 | 63, 50, 41 | 46, 36, 34 | 107,000 | 1.04 | 22 | 136; 143 for the largest organization |
| The aim, on the whole profile | 15 | 25 | | | | 1.1 | | 150 |

No process was killed for lack of memory, and no checked run had a violation. A build now reads each text once. **The aims for a search's reads are missed by a factor of 3.**
The loads took 97 CPU-seconds a GB with dabfccc8 and 112 with 9891a3f2, in nodes and routers. Catch-up, disk replacement and restarts were not measured.

The refusals of the second run came in 12 s in which the workers did almost nothing, and a probe's sync had a p99 of 442 ms. They did not recur in five later runs. Other programs' writes
to the disk are the suspect, but **that is not confirmed.** Most builds have one interval of 2 s with a p99 of 180 to 820 ms, and its cause is not known either.
Samples of blocked threads in two builds showed reads and syncs, and almost no reclaim.

## Tables of statistics evicted the cache

[A table](statistics-table.md) is built from the header of every term in up to 100,000 documents of an organization. That pass went through the index cache, so it loaded the
new generation one block at a time, and evicted what searches needed. The end of a build had 8 s with idle workers and busy nodes, and a CPU profile showed the pass.

It now works on a heap copy of each segment that is not wholly cached, which is read in pieces of 256 KiB. A build's reads halved, and the cache's misses for each search in it fell from 109-138 to 68-69.
The cost is one segment on the heap for each running pass. A wholly cached segment is read as before. The cache still shrinks in a build, since the second generation's heap takes its memory.

## What did not work, or was not built

| Option | Verdict |
| --- | --- |
| Merge sooner on a paging node: a lookup in an uncached segment counts as 4 KiB of merging, in place of 64 bytes | Removed. It is the commit "Merge segments sooner while searches read them from the disk". After 80 s it showed no gain, since few merges were due. After 260 s a search made 21 to 24 reads, but no baseline ran that long. The cutover then undid it, and one merge after it coincided with a p99 of 172 ms. It deserves a longer comparison. |
| Drop a block from the page cache once the index cache has it | Not built. With two generations a search has 60 to 90 misses and only 35 to 55 reads, so the page cache serves as a second level. Dropping would lose that, and the index cache would gain nothing, because its limit already counts the page cache as available. |
| Mirror more than 2 queries a second to the standby generation | Not built. The first 5 s after a switch cost about 1.4 times the later reads. Both generations share a cache that holds a tenth of one, so warming one evicts the other (inferred). |
| Suspecting that idle workers get the disk's idle class, and hold pages that searches need | Not supported by the samples: nodes and workers waited for reads about equally. |

## What the format needs

A search's reads are about its terms times its segments. A generation here has about 115 files of over 1 MB, with a median of 3.5 MB and a maximum of 21, and a term costs a dictionary block and the start of
its postings in each segment. Overlapping those reads, which is done already, hides their latency but not their number. These are proposals, and none is measured. Only [larger segments](hot-partitions.md) have been built since:

1. **One dictionary for an organization's partition,** written when its scan ends, which maps a term to the segments that have it and to its offset in each. That is one read in place of one for each segment, and none for a segment without the term.
   Later segments keep their own dictionaries until a merge. It must name its segments by content, so that it survives a copy, a split and the merge of one of them, and it must be derivable, so that losing it costs only time.
2. **The counts and the highest impacts in that dictionary.** Statistics, and the bounds that skip a segment, then need no postings, and a table of statistics is one sequential pass over it.
   Lists of a few positions belong there too, since they are shorter than their offsets.
3. **A term's longer lists next to each other,** for all segments. Without that, each segment with the term still costs a read, so 1 and 2 remove at most the reads that only find terms.
   The simplest form is a larger segment: a merge that streams its inputs, so that the worker's memory no longer bounds it at 40 MiB here and 128 MiB anywhere.
4. **Warm a switch by dictionaries.** They are contiguous, so the target's can be read sequentially before a cutover, and the rollback target's kept.

The workers' share of the memory is only page cache between builds. Lending it to the index cache needs no format, but each build would then start by evicting.

## A later measurement

The same corpus and memory, with 6,000 reads and 100 MB a second for each node, `--warm-up 40s --serve 20s`, and seeds 5501 to 5503. Other programs shared the disk. These runs checked every promise but the comparison with the reference search.

| Three alternating pairs | Before | Copies of segments paced |
| --- | --- | --- |
| Query p99 of the worst 10 s, ms | 380; 478; 187 | 103; 156; **2,107**, with 32 refusals |
| The same for the largest organization | 764; 763; 247 | 151; 297; **2,215** |
| Build, s | 23; 24; 16 | 13; 19; 32 |
| Workers' bytes over the text files | 1.08; 1.03; 1.03 | 1.18; 1.09; 1.47 |
| Sync p99 of a probe in the build, ms | 71; 100; 6 | 3; 85; 833 |

A merge, a table of statistics and a peer each read whole segments as fast as the disk allowed. 40 MiB take 400 ms of this one, which is as long as the spikes that had no known cause. On a paging node those reads now count against the disk's budget.
The disk's other users varied more than the versions do. At a similar sync time, the paced runs have about half the p99, which three pairs do not prove. The cost is that workers read more, probably for units whose copy was late.
**The largest organization's guard is still not kept,** and the reads are as before: 33 to 61 a query while serving, 53 to 92 just after a switch, and 82 to 97 in a build.

I counted the cache's misses by stack, in the 10 s after one cutover:

| Part of a segment | Share of the misses |
| --- | --- |
| The start of a term's postings | 34% |
| Positions | 33% |
| Dictionary | 11% |
| Records and identities of documents | 13% |

So one dictionary with counts would remove under half of them, and the aim of 15 needs fewer segments too. A cold paragraph of 50 terms in 28 segments makes about 3,000 reads, or half a second of this disk, which I take for the spike after one rollback.
Every switch is also followed by an audit that reads the documents' identities one block at a time, which was 6% of the misses in those seconds.

**Consolidating sooner did not work.** It is the commit "Consolidate segments sooner on a paging node", in which a lookup pays for 64 KiB in place of 1. In one run, with longer phases and without the pacing, the 30 s after the cutover
had 82 reads a query, since each merged segment starts cold, and the kernel killed four workers for lack of memory. Later phases had 47 and 54, which is no gain.

The page reserve for the next build needs a cache of over 256 MiB, so these nodes never had one. Its cost on a large paging node was not measured.
