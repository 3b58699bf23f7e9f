# Fast text analysis

## Problem

A rebuild analyzes every byte, and the whole indexing loop has to pass 120 MB per CPU-second. The plain pipeline
(UAX #29 library, five filters, Snowball) runs at 7 to 9 MB/s. The usual remedy is a second, hand-written ASCII
tokenizer with its own filters, and then two implementations must agree forever: queries use one and indexes the other.

## Design

There is one implementation, and a cache in front of it. Text is cut into *pieces* at ASCII bytes where the configured
tokenizer always breaks. Each distinct piece goes through the plain pipeline once, and the table maps its raw bytes
to a term ID or to a short list of (term ID, offsets, position). The only UAX #29 knowledge outside the library is
which ASCII punctuation can join letters or digits. Keys are compared whole, and hashes are seeded.

The cutter looks each byte up in a table instead of using SWAR range tests. One table serves all three tokenizers, and
yields four 64-bit masks per block. It costs about 18% of the time, so I did not build the SWAR variant to compare.

## Measurements

The corpus is 341 MB of real text: 55 million pieces, 714,000 of them distinct, and 304,000 terms. 97% of the
occurrences are one token of at most 12 bytes. The machine (32 vCPUs, AMD EPYC) was shared with other builds and tests,
the times are wall-clock, and **differences under 20% are noise**. Each cell lists three runs in MB/s. The variants in
one table ran at the same time, and each row adds one change to the row above. Cold starts with an empty cache; warm is a second pass.

| Change | Cold | Warm |
| --- | --- | --- |
| One branch-free loop that hashes, loads and compares | 83, 92, 99 | 108, 108, 115 |
| Hash first, then load all of a window's slots in a minimal loop | 103, 118, 121 | 134, 153, 165 |
| `MADV_HUGEPAGE` on the tables (removed) | 104, 108, 119 | 130, 151, 161 |

| Change | Cold | Warm | Logs | Hexadecimal IDs |
| --- | --- | --- | --- | --- |
| Second row above | 100, 101, 116 | 164, 175, 184 | 36, 42, 42 | 10, 10, 11 |
| Swap a found key into its home slot | 99, 106, 106 | 136, 158, 175 | 35, 36, 36 | 9, 10, 11 |
| Load factor 3/4 instead of 1/2; 750,000 keys instead of 500,000 | 118, 119, 147 | 133, 162, 167 | 34, 36, 42 | 11, 12, 12 |
| Cut at letter-digit boundaries when `split_identifiers` is first | 120, 142, 147 | 154, 188, 205 | 75, 77, 84 | 31, 33, 34 |
| Stem cache of 48,000 instead of 750,000 | 105, 114, 150 | 121, 127, 135 | 87, 107, 117 | 28, 32, 41 |
| Final, with twice the expansion space (a later run, under more load) | 125, 127, 144 | 229, 258, 298 | 72, 78, 79 | 32, 35, 40 |

| Change | Generated Han text |
| --- | --- |
| Before | 9, 9, 9 |
| Prefetch term slots, 64 tokens at a time | 11, 12, 13 |
| Skip `split_identifiers` for tokens of one rune category | 14, 15, 15 |

For scale: a prototype that only splits at non-alphanumeric bytes, lowercases ASCII and stems, with no offsets,
analyzed the same corpus at 171 (158–179) cold and 378 (332–382) warm, in CPU time, alongside the final run.

## Wrong guesses

- I expected a branch-free probe loop to overlap its cache misses. At about 70 instructions per key it did not: 82% of
  its samples were on the slot load. Only a separate loop of a few instructions per key helped.
- Huge pages gained nothing. I did not check that the kernel granted them for memory that Go's heap had already touched.
- Swapping keys into their home slot showed no gain by itself at load factor 1/2. It stays because at 3/4 more keys are
  displaced, and a frequent key would otherwise take the slow path on every occurrence. I did not measure 3/4 without it.
- "Warm" runs were not warm. The corpus needs about 790,000 expansion entries and the bound was 524,288, so the piece
  cache was emptied on every pass. The small stem cache exposed it, by making warm no faster than cold.
- The first term prefetch covered 64 tokens of a piece and did nothing for Han text: `。` is not ASCII, so a whole
  paragraph is one piece.

## Semantics that the cache forced

- The UAX #29 library attaches a combining mark to a preceding space, and swallows a truncated UTF-8 sequence only at the end of
  its input. Both would make a piece differ from the whole text. Words are therefore trimmed, and invalid bytes split the text first.
- A removed token stays in the list with an empty term, so a position is an index and no filter has to count gaps.
- The property test found that a digit followed by a conjoining jamo formed one CJK character, which a later
  `split_identifiers` cut into tokens with decreasing offsets. A jamo now continues only a CJK letter.

## Remaining headroom

- Misses take 40% of a cold run, and the Snowball library a quarter of that. Sharing one cache between goroutines would
  pay for each miss once per node instead of once per goroutine.
- Han text never hits the piece cache, and runs at a tenth of the speed of English.
- Time is linear, but an 8 MiB field with no separator is slow: up to 4 s (`é` repeated), and up to 700 MB of peak
  resident memory (`aB` repeated). The buffers are released afterwards.
