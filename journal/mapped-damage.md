# Damage to a mapped segment

## Problem

A chaos run flipped bits in a segment file after its first verification. Answers with `stale: false` then lacked a document until the scrubber came.

## Options

| Option | Cost | Verdict |
| --- | --- | --- |
| Checksums of small blocks, verified on every read | Not built. A probe reads three cache lines, and each would need its block and a checksum: I estimated 50 to 100% of the engine's time. | Rejected |
| Verify whole segments whenever a mapping may have changed | Nothing while none does. A paging node would hash its index for each query. | Kept for merges and copies, which read everything anyway |
| Always record the pages that a search reads, and verify them if a mapping may have changed | The recording was 6 of the engine's 101 CPU-seconds in a profile of nine machines. | Replaced |
| **Record only once a mapping may have changed** | One `getrusage` and one `read` for each call. The search that notices the change runs twice. | Chosen |

A mapping changes if its file is written, which inotify reports, or if an evicted page is read again. That is a major fault, or a prefetch during which
the process read blocks. The process has one count of all these, and a segment remembers the count from before its last verification. While the two differ,
searches hash the 4 KiB pages that they have read, and compare them with hashes from the first verification. Once that has cost as much as the whole segment
without a further change, one verification ends it. Nothing enters the term cache before its pages have passed.

Counting every block that the process reads would be simpler, but a build reads texts all the time, and would keep every search checking.

`TestDamagedPageNeverChangesAnAnswer` damages each page of a segment in turn. It fails if the recording of position lists or of dictionary blocks is removed.

## What only the scrubber finds

- Bits that flip in memory, and writes through another process's mapping.
- A damaged page that `read` or another process brought into the page cache, since mapping it is then no major fault.
- A search that ends in the microseconds between a write and its inotify event.

The cost of hashing pages on a paging node was not measured.

## Every search verifies its pages

The chosen option missed the three cases above, so every search now verifies the pages that it has read, and the change count is gone.

## Damage between the statistics and the search

A lookup reads each term's header once, for the statistics, and recorded the term's champions and levels at that time. The statistics never use them.
The search does, and did not record them again, so damage between the two changed answers: with a page damaged after `CollectStatistics`,
`TestDamagedPageNeverChangesAnAnswer` failed for two of its four seeds.

| Option | Verdict |
| --- | --- |
| Keep the recorded pages across both reads | Not built. It hashes every page of the statistics twice. |
| Record each champion and level as it is read | Not built. It adds a call to the innermost loops, which a cache of verified blocks would replace. |
| **Record champions and levels in the search, and not in the statistics** | Chosen. The same pages are hashed once, after the read that uses them. |

## Superseded

Files are no longer mapped: see [the block cache](block-cache.md).
