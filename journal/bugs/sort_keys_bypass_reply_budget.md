# Sorting a split organization by a long string took gigabytes

**Found by** an independent model-run test of search answers.

**Symptom** 16 clients with pages of 1,000 hits from 32 partitions took a node to 2.9 GiB. With 256 partitions, a valid page got 413.

**Cause** Every partition returns a whole page of sort keys, of up to 4 KiB each. They were in no budget, and all partitions were asked at once.

**Fix** Keys count toward the node's memory for replies, but not toward the page. The router asks as many partitions at a time as have 16 MiB of keys, and keeps only the hits that can be on the page.

**Test** `coordinator.TestLongSortKeysAreRequestedInBatches`. The case's peak is now 636 MiB.

**Cost** Long keys take more rounds, and short ones a second round if the limit times the partitions exceeds about 4,000. Merging a call's partitions on the node was rejected: the router may replace one partition's answer by another replica's, and the hits that it had displaced would be missing.
