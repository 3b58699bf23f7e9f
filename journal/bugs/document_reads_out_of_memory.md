# Concurrent reads of a large document ran the nodes out of memory

**Found by** an independent model-run test of overload.

**Symptom** 600 reads of an 8 MB document took the nodes past 2 GiB within 3 s.

**Cause** Nodes admitted no reads. At 128 MiB of queued replies a node closed the shared link, so the router repeated all its calls on the next
replica.

**Fix** A node charges each reply of over 64 KiB to its organization before it reads the text, until the reply is written or the call ends. The
permission check comes first, so a 429 reveals no document. A link queues one large reply at a time, and drops those of canceled calls. ACLs, groups,
members, [pages](search_pages_out_of_memory.md) and the [feed](feed_page_out_of_memory.md) use the same budget. The case now peaks at 385 MiB.

**Test** `transport.TestLargeRepliesNeitherFillNorCloseTheirLink`, `admission.TestReservationLastsUntilItsContextEnds`,
`replica.TestUnwrittenRepliesBoundFurtherOnes`.

**Cost** An organization gets 429 beyond 96 MiB of unwritten replies on each replica.
