# Decompression of stored texts

## Problem

zstd took a quarter of a build worker's time, and 6% of a serving node's. A frame has 6 KB on average, with 2,600 literals and 310 sequences, in real and in generated text alike.
The library spent a third of its time on the frame's tables, and 11 ns on each sequence.

## Options

| Option | Result |
| --- | --- |
| S2 or Snappy | Not built: twice as fast, but a ratio of 1.8 in place of 2.6 misses the disk target. |
| Shared entropy tables in a dictionary | Not built: the library's encoder reuses only the Huffman table, and earlier releases could not read the texts. |
| **A decoder for one small block** (`zstdblock`) | Kept. The format is unchanged. It declines anything else, and the library then decodes the frame or reports the error. |

The cost is a second implementation of a part of RFC 8878. Tests compare it with the library on generated and on damaged frames.
