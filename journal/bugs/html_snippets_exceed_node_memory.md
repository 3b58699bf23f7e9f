# Snippets of large HTML documents took a node to 1.9 GiB

**Found by** an independent model-run test of search answers.

**Symptom** 48 clients searched reports of 7 MB whose match was at the end.

**Cause** A snippet needs the visible text up to its match, and the offsets of that text. Nothing reserved their memory.

**Fix** A search reserves eight times the source before it extracts the text, from the node's 256 MiB for long queries. It keeps that share for its further hits, so that new searches cannot take it in between. The router's search for similar documents extracted a whole text token for its first 1 KiB, and now stops there.

**Test** `query.TestTextsWithMarkupShareBoundedMemory`. The case's peak is now 512 MiB.

**Cost** A node builds four such snippets at a time, and further searches for them get 429: 140 of the case's 144, which come from 48 clients without a delay. Discarding the text before the match would admit more, and was not built.
