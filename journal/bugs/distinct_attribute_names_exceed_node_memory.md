# Attributes with distinct names took eight times their size

**Found by** an independent model-run test of other tests' leads.

**Symptom** 154 MiB of attributes whose names were IDs took a node to 1.4 GiB.

**Cause** The catalog counted the documents of every attribute name, for conditions in queries, at 70 bytes a name.

**Fix** An organization has counts for at most 1,024 names, plus one for every eight documents. Beyond that, any name may be an attribute. The search of the user's readable documents, which always followed the count, then decides alone.

**Test** `catalog.TestDistinctAttributeNamesTakeNoMemoryOfTheirOwn`.

**Cost** In such an organization, a word before a colon that is no attribute costs a pass over the readable documents. A limit on names was rejected, because it would refuse puts and restores that were valid.
