# Decompression of stored texts

## Problem

zstd took a quarter of a build worker's time, and 6% of a serving node's. A frame has 6 KB on average, with 2,600 literals and 310 sequences, in real and in generated text alike.
The library spent a third of its time on the frame's tables, and 11 ns on each sequence.

## Options

| Option | Result |
| --- | --- |
| S2 or Snappy | Not built: twice as fast, but a ratio of 1.8 in place of 2.6 misses the disk target. |
| Shared entropy tables in a dictionary | Not built: the library's encoder reuses only the Huffman table, and earlier releases could not read the texts. |
| A decoder for one small block (`zstdblock`) | Built in 9891a3f2, and removed. The format was unchanged. It declined anything else, and the library then decoded the frame or reported the error. |
| **The library** | Kept. |

`zstdblock` saved about 0.55 ns a byte, which is 2 to 3% of a build's CPU time (estimated). But its 725 lines were a second implementation of a part of RFC 8878, on every stored text, and the project leaves
such work to libraries. The findings below would suit a change of the library. [The third run at full size](full-size-witnesses.md) still had it.

## Result

The first 10,000 bodies of the real text, alternating in one process on a busy AMD EPYC guest, took 1.90, 1.72, 1.86, 1.82 and 1.90 ns a byte with the library, and 1.00, 1.23, 1.02, 1.28 and 1.09 with `zstdblock`.
It declined none of their 11,095 compressed blocks. Serving was not measured.

| Part of a worker's profile, ns a byte | Library | `zstdblock` | What differs |
| --- | --- | --- | --- |
| Sequences | 0.56 | 0.34 | One load has all bits of a sequence. Copies are 64 bytes, so their loops seldom repeat. No window or dictionary is tested for. |
| Tables | 0.58 | 0.35 | Symbols are spread without branches, a state is the sum of two table entries, and vector stores fill the Huffman table. |
| Literals | 0.44 | 0.43 | Nothing: the library's loop is the same five instructions. Storing from `AH` saves one, which the noise hides. |

I had expected 0.9 in all. Matches copied in steps of 32 bytes gained nothing. A table that decodes two literals at once would save an estimated 0.1 ns, and was not built.
