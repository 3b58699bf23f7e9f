# Should a node map its index, or own a cache of it?

## Problem

Segment files were mapped. A mapping can change at any time, so [every search hashed the pages that it had read](mapped-damage.md). Measured on version 0.1.0:

| Symptom | Figure |
| --- | --- |
| Verification in every search | 36% of the engine's time |
| The first search hashed whole segments, since no page checksum was stored | 96% of an organization's index after a restart |
| A thread in a major fault cannot be stopped for a garbage collection | Pauses of up to 729 ms |
| The kernel treats a build's texts and new files like the serving index | From 0 to 21.9 major faults a search during a build |

**Roofline.** A resident block needs no work. A block from the disk needs one read, one hash and one page of memory.

## Design

Each file gets an anonymous range of its size, as in vmcache (Leis et al., 2023), and stores a checksum for each 4 KiB. Decoders call `Require` on a slice before they read it.
If the whole file is resident, that is one inlined test.

| Question | Chosen | Not built |
| --- | --- | --- |
| Where blocks live | At their offset in the range, so slices stay contiguous and no kernel changes. | Objects on the Go heap: eviction would be trivial, but a long list must be loaded whole, and the collector's headroom would apply to the cache. |
| Eviction under readers | CLOCK with two reader counts for each file. A reference is cleared one visit before its block is evicted, and the second visit waits for the readers from before the first. | A pin for each block writes shared memory in inner loops. One epoch for the process lets one long search stop all eviction. Validating after the read would show decoders zeros. |
| Columns that inner loops read | Required whole at the start of a read: about 2% of a segment. | A test for each row. Those were 54% of the recorded pages. |
| Reading | `pread` into a buffer, verify, and copy under the file's mutex. Two readers may load one block, so there is no loading state. `POSIX_FADV_WILLNEED` overlaps the reads of a search. | `O_DIRECT` needs a goroutine for each concurrent read. |
| Double caching | The page cache of a file is dropped after its sync, and behind the scrubber. | Dropping after each miss is a further system call, and the [budget](memory-budget.md) already bounds the page cache. |
| A new generation | Loaded into huge pages by the pass that verified it anyway, if the cache has room. | Loading at the cutover would read the disk when the clock runs. |
| Merges in workers, copies, the scrubber | They stream through a buffer, and admit nothing. | |

**The danger** is a decoder that forgets `Require`: it reads zeros, and only under memory pressure. So tests use blocks of one byte and fill absent ones with random bytes.
`search.TestSearchesReadOnlyRequiredBytes` evicts everything before each round of each query, and compares the answers with those from the heap.

## Results

**The engine.** `bin/engine -documents 200000 -sample-documents 200000`: 1.37 GB of text in 9 resident segments, with the same evaluator and result hash. Old and new alternated
on a busy machine. The figures are thread CPU time, and include the gain of huge pages, which was not separated.

| Pair | Mapped, µs a query | Cached | Ratio |
| --- | --- | --- | --- |
| 1 | 751 | 478 | 0.64 |
| 2 | 832 | 463 | 0.56 |
| 3 | 648 | 503 | 0.78 |
| 4 | 697 | 498 | 0.71 |

The earlier bound, with verification turned off, was 0.64.

**The first search after a restart** read 3.9 of 168 MB and 5.6 of 165 MB in two runs: 2 and 3%.

**Costs.** `BenchmarkPreload` loads 1.3 to 2.5 GB a second from memory, and hashing is 3% of that: copying is the rest. `BenchmarkMiss` takes 8 µs for a load from the page cache and an eviction.
A file takes a descriptor, and 0.1% more disk and heap. A restarted process now has a cold cache, where the page cache used to survive. On tmpfs an index is in memory twice.
Files of earlier versions have no block checksums, so they are indexed again.

## Disk reads of a search

With 960 MiB for 5 GB of text on each of three nodes, 225 queries a second caused 12,100 disk operations a second, counted by stack at `block_bio_queue`. A term took two in each
segment: 4,100 a second for its header, and 2,100 for the rest, whose size only the header gave. The next entry of the dictionary gives that size too, so a lookup now reads both at once.
The total was then 7,200, and terms took 2,600. The evaluator changed between the two runs, so this is not that change by itself. Texts take 1,550 of the rest, and the dictionary 650.

## Wrong guesses

- **`MADV_COLLAPSE` for ranges that already had small pages.** It was meant for restarts. But parsing a new file's headers touched nearly every range first, so collapsing
  took 2.2 ns for each byte of a build's text, a tenth of its budget. A new file is now loaded before it is parsed, and nothing is collapsed. Those header reads also counted
  as misses, so a node with ample memory reported paging.
- **A split's hard links** would have been opened as new files: cold, and then cached twice. They now share the parent's blocks. That change first lost the
  file numbering that opening the directory had set, so a child's new files replaced inherited ones, and a restart indexed their documents again. The resulting 503
  was at first blamed on a busy machine; running the old version beside it showed the bug. `generation.TestNewFileOfChildReplacesNoInheritedFile` covers it.

## What this replaced

The page sets and their per-query copies of segments, the three rounds of prefetching with a second dictionary lookup, both checksums of a segment, four times the `GOMAXPROCS` while paging,
and the eviction of text files in favor of the index.
