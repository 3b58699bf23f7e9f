# Where document bodies live

## Problem

Every loaded or edited text is written to the store of three replicas. A rebuild reads every text, and a query reads ten
for its snippets. The first store kept texts in Pebble with value separation: a read took 15 to 21 µs, more than
decompressing the text. Fault tests also found that Pebble 2.1.7 panics on a damaged blob footer, and on a full disk
while it writes its manifest.

## Options

- **Value separation.** Texts pass through the memtable into blob files. It is in the history, up to the commit
  "Store texts in append-only files that Pebble points to".
- **Text files** (kept). Texts are appended to node-wide files, and Pebble holds their locations.
  [docs/development/formats/store.md](../docs/development/formats/store.md) has the format, the ordering rules and the collector's policy.

## Measurements

`go test ./internal/node/replica/store -run xxx -bench Store -benchtime 1x -cpu 4 -corpus-seed N` loads synthetic documents in
batches of 100, reads them, makes as many Zipf-distributed single edits as there are documents, and reads again.
Costs are CPU time of the process, compaction and collection included. Write amplification is bytes written to disk over
compressed text bytes. The machine (32 vCPUs, AMD EPYC, ext4) was shared, with a load average of 130 to 320, so **CPU
differences under 20% are noise**. Cells list seeds 1, 2 and 3; the runs of seeds 2 and 3 alternated.

| 400,000 documents of mean 6.7 KB | Value separation | Text files |
| --- | --- | --- |
| Load, µs per document | 31, 35, 37 | **21, 21, 22** |
| Load, write amplification | 1.34, 1.41, 1.39 | 1.25, 1.25, 1.28 |
| Disk per text byte, loaded | 0.42 | 0.42 |
| Random read, µs | 15.6, 16.4, 21.3 | **7.6, 7.5, 9.0** |
| Read in key order, µs | 9.3, 11.5, 14.1 | 4.1, 4.5, 5.7 |
| The same with `TextSequence` | | not run, 2.3, 2.7 |
| Edit, µs | **69, 73, 78** | 97, 105, 108 |
| Edit, write amplification | **1.6, 1.7, 2.4** | 4.6, 4.6, 4.6 |
| Disk per text byte, edited | 0.72, 0.72, 0.63 | **0.48, 0.46, 0.47** |
| Cache, memtables included | 320 MiB | 128 MiB |

The edit rows compare different work. Pebble rewrites a blob file only when it is a minute old and compactions have
dropped its references, so it ended these runs with garbage of 50% to 70% of the live bytes, not yet paid for. The collector had paid.
With garbage limited to 25% in place of 10% (one run), edits took 110 µs, amplification was 3.5 and disk 0.52. I kept 10%,
because the disk target is 0.45 and the CPU did not change. That target is met after a load and missed by up to 0.03 under edits.

| 2 million documents of about 130 bytes | Value separation (seeds 1, 2) | Files | Files, texts to 256 bytes inline | Files, blocks compressed |
| --- | --- | --- | --- | --- |
| Load, µs | 26, 26 | 25 | 29 | 28 |
| Load, write amplification | 11.9, 12.7 | 11.4 | 16.6 | 6.5 |
| Disk per text byte, loaded | 2.56, 2.56 | 2.63 | 2.57 | **1.86** |
| Random read, µs | 7.0, 10.4 | 6.5 | 9.6 | 7.9 |
| Read in key order, µs | 2.4, 3.0 | 4.2 | 3.5 | 4.8 (2.3 with `TextSequence`) |
| Edit, µs | 80, 95 | 87 | 80 | 101 |
| Disk per text byte, edited | 2.71, 2.65 | 3.09 | 2.71 | 2.24 |

The last three columns are one run each. Short documents are mostly registers, about 200 bytes each before compression,
so no design reaches 0.45. I expected inline texts to win by saving the `pread`. They did not: they make the `t` table
several times larger, so more lookups miss the block cache, and compactions copy them. All texts go to files, and
Pebble's blocks are compressed. The 6.7 KB table was measured before that compression.

Key order is random in the files. With the files dropped from the page cache, 30,000 reads in key order took 38, 54 and
42 µs each, and 16, 12 and 13 µs through `TextSequence`, which prefetches 64 ahead once a read is slow.

## Decisions inside the design

- **Sync at the manifest's `Write`, not its `Sync`.** An unsynced manifest record can survive a crash too. Removing this
  sync, the directory sync, the flush before a deletion or the snapshot's pin each fails a test.
- **No live-byte counters.** They would have to be atomic with batches of concurrent partitions, and right after range
  deletions and crashes. The collector scans the `t` table instead, at intervals proportional to the store's size. A record
  then needs no key, and no file is ever parsed, so a torn tail needs no recovery.
- **A full disk makes texts inline.** Waiting in the append would block the revocations behind it in the log.

## Limits

- A random read is 7 µs, not the 2 or 3 that one `pread` costs: the rest is Pebble's lookup. An index in memory would
  remove it for an estimated 12 to 16 bytes of heap per document; it was not built.
- A text that a full disk made inline stays in Pebble until it is superseded.
- A missing text file is found by the first read, or by the collection 30 s after the start, not by `Open`.
