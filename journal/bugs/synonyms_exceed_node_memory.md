# Every organization's analyzed synonyms stayed in memory

**Found by** an independent model-run test of access and limits.

**Symptom** 400 organizations with 223 KiB of synonyms each took a node to 2.7 GiB, after one search each.

**Cause** The analyzed form, 28 times as large, was attached to the catalog's value until the next write.

**Fix** It is in one cache for the node, of a sixteenth of the memory and at most 256 MiB. The key is the analyzer and the SHA-256 of the list, so equal lists share an entry.

**Test** `search.TestThesauriStayWithinTheirCache`.

**Cost** A search whose list was evicted analyzes it again, which the tester measured at 0.1 s for the largest list.
