# The query engine at scale

[The first engine](index.md) was tuned on organizations of a few thousand documents, without permissions. In a running cluster with
organizations of up to 255,000 documents, it was the largest cost of serving. [Stored impacts](impacts.md) later replaced the block bounds and the evaluation described here.

Unless a section says otherwise, figures are CPU time of one thread on a shared 32-vCPU AMD EPYC guest, at a load average of 50 to 150.
Identical runs differed by up to 50%, and there were no hardware counters. A pair of figures in one cell ran at the same time, once.

    go test ./internal/engine/search -run '^$' -bench LargeOrg -cpu 1    # 60,000 documents, 41 segments, the live load's queries and ACLs
    go test ./internal/engine/search -run '^$' -bench Search -cpu 1 -corpus FILE

## What changed

| Change | Measurement | Gain |
| --- | --- | --- |
| One dictionary lookup for statistics and search, 32 at a time so that their cache misses overlap; candidates evaluated in bands of descending bound; the cached analyzer for queries. These were not measured apart. | Real text, 11 segments, queries per CPU-second | `or` 7,600 to 9,500; `and` 10,300 to 12,300; phrase 5,000 to 5,200. With 1.7 segments, phrases fell from 8,000 to 6,500. |
| Titles and chunks as separate MaxScore lists; scoring stops at the first hopeless term; permission checks prefetched in batches | `LargeOrg`, µs, consecutive runs of the first 1,500 and 600 queries | Word 588 to 335; `and` 1,237 to 651; `or` 1,483 to 888; phrase 3,828 to 1,758; paragraph 28,500 to 20,300 |
| With 4 or more terms, probed lists may reach only 0.6 of the threshold | Paragraphs, shares of 1 against 0.5 and 0.7, two passes | Initial scheme 12–15 ms to 7–11 ms; benchmark scheme 16–19 ms to 14–16 ms |
| A bitmap of possibly readable documents, applied before any probe | `LargeOrg`, µs | Phrase 2,338 to 1,499; paragraph 21,900 to 15,000; word and `and` unchanged |
| A phrase reads its frequent terms only after its two rarest match | `LargeOrg`, µs; real text, queries per CPU-second | 2,428 to 1,847; 6,600 to 7,700 |

**Titles.** A title occurrence is rare and, with its boost and its higher inverse frequency, outweighs any body. With one bound for both
fields, nearly every block of every term could compete. As separate lists, a frequent word is usually driven by its titles alone, which
are found by searching the packed column for set bits.

**Permissions.** A check costs about four dependent cache misses, and an agent or end user fails most of them. The catalog therefore keeps,
for each searched organization of 128 documents or more, a list or a bitmap of documents for each principal, and a log of the grants since.
Nothing is removed between rebuilds, so it is a superset for every later view, and the catalog still decides each hit. A short list drives
the search by itself; that plan is covered by the model test, and was not timed by itself. A longer one becomes the bitmap, which is built
only once the candidates so far would have paid for it.

## What failed

| Attempt | Result |
| --- | --- |
| Guessing the final threshold from the segments searched so far, and repeating the search if the page misses it | 4 to 16% fewer evaluations and 3 to 6% less CPU. Not worth a second pass in the design. |
| Checking permissions before probing whenever most checks had failed | Within the noise. The bitmap replaced it. |
| Fewer segments: 19 in place of 41 | Word 385 to 377 µs, `and` 561 to 497, phrase 1,804 to 1,450. I had expected twice as much. The merge policy stays. |

A one-word query of `LargeOrg` evaluates 55 documents and accumulates 3,200 postings outside titles, and still takes about 400 µs on this machine. The
profile is flat and its hot lines are first loads, so the rest appears to be memory latency. A paragraph accumulates 215,000 postings: its cost is
proportional to the organization, because the sum of per-term peaks bounds a best chunk poorly. It has no bound other than the request's timeout.

## Against Lucene

Queries per CPU-second on real text, Lucene 10 sorted by organization, the three running at the same time with the same queries; three seeds.

    go run ./benchmarks/peers query-engine genswitch|peer --corpus FILE --seed N [--plain-analysis]

| Engine | `or` | `and` | Phrase |
| --- | --- | --- | --- |
| Lucene | 1,475; 11,494; 12,931 | 8,511; 15,504; 18,018 | 2,857; 3,788; 4,785 |
| `--plain-analysis`, as for Lucene | 22,104; 19,503; 24,091 | 34,953; 27,591; 29,196 | 11,981; 11,058; 11,893 |
| The benchmark scheme | 10,129; 10,174; 10,296 | 17,943; 13,772; 15,268 | 8,338; 8,221; 9,910 |

Lucene's first run is an unexplained outlier. Without it, the ratios with equal analysis are 1.7–1.9, 1.6–1.8 and 2.5–2.9, and with the
benchmark scheme 0.8–0.9, 0.8–0.9 and 2.1–2.2. The target of 2 is met for phrases only. Million-document organizations were not compared.
The harness of [the first comparison](index.md), with its own queries and minutes later, gave Lucene 12,700–17,600, 16,700–21,100 and
4,000–5,700, so these ratios may be too high.

## Reading segments

Both were built: the commit "Read dictionaries and postings with pread and a block cache" has the second design and `BenchmarkReading`, and the
next one removes them. Eight goroutines searched a file of 321 MB on an otherwise idle 8-core virtual machine, two runs each, alternately. The
cap was a memory cgroup of a sixth of the file plus 32 MiB for garbage; the block cache took a quarter of that sixth.

| Method | In memory: queries/s | p99 | Capped: queries/s | p99 |
| --- | --- | --- | --- | --- |
| Mapped, with the kernel's readahead (8 MiB on this disk) | 51,300; 49,200 | 1.9 ms | 37; 37 | 1.0; 1.9 s |
| **Mapped, `MADV_RANDOM`** | 44,100; 48,400 | 2.2; 2.0 ms | 1,850; 1,920 | 37; 36 ms |
| `pread` of 4 KiB blocks, direct-mapped cache | 38,300; 42,200 | 2.5; 2.2 ms | 1,280; 1,240 | 58; 63 ms |

The engine had been using the first row. A disk with the usual readahead of 128 KiB should suffer less. Checksums, merges and copies now ask for
their ranges with `MADV_WILLNEED`; their speed from a cold cache was not measured. A fault still holds a scheduler thread, which `pread` does
not, and the benchmark has no other goroutines to show that. My first capped runs were not capped at all: the machine has cgroup v1, and
the limit went into an ordinary directory.

## A truncated file

The document table was read outside the fault handler, on the theory that it had been checked when the file was opened. A file that is
truncated later still faults. Those reads now recover too. An index whose table could not be read has wrong counts, so its views return the
corruption to the next query, which has the segment rebuilt.
