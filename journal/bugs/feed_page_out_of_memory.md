# Sixteen feed reads with limit=1 ran the nodes out of memory

**Found by** an independent model-run test of overload.

**Symptom** For an organization with 64 partitions and documents of 4 MB, processes passed 2 GiB.

**Cause** A page read at least one whole change from every partition, and nothing was charged for it.

**Fix** A partition ends its reply before a change that exceeds the requested size, unless no other partition can have an earlier one. Routers and
[nodes](document_reads_out_of_memory.md) charge what they read.

**Test** `router.TestFeedReadsOnlyTheLargeChangesOfItsPage`, `store.TestFeedDefersOnlyALargeChange`.

**Cost** A deferred change takes a round trip of its own.
