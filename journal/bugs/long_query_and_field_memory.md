# Long queries and fields without separators took hundreds of megabytes

**Found by** earlier measurements of [isolation](../isolation.md) and [analysis](../analysis.md).

**Symptom.** A query of 16 KiB could hold over 100 MB, and only the number of such searches was bounded. An 8 MiB field without an ASCII separator took 400 MB
or more.

**Cause.** A search has a table entry for each term and segment. The analyzer held all intermediate tokens of a piece at once.

**Fix.** Tables from 4 MiB are charged to the organization, within 256 MiB for the node. A long piece passes through the pipeline in sections of 32 KiB, cut
where a second analysis confirms the same tokens. For 8 MiB of `aB` under the benchmark's scheme, the allocations fell from 776 to 250 MB, and for Thai under
`technical` from 1,476 to 280 MB.

**Test.** `TestLongQueriesShareBoundedMemory`, `TestPipelineHoldsOneSectionOfALongPiece`, `TestSectionsOfALongPieceHaveItsTokens`.

**Cost.** Concurrent very long queries can get 429.

**A second fix.** One query of 4,400 terms on 32 partitions of one node still added 129 to 170 MB in three runs. Now a search takes as many segments at a time as have 2,048 table entries.
That alone left 189 and 207 MB, since 32 workers each parsed the query and dropped their buffers. So a call's workers also share the parsed query, reuse buffers of any size, and are only as many
as have 8 MiB of tables. The same query adds 84, 76 and 69 MB, of which a query of 85 terms adds 28 too. The tests are `TestLongQueriesHoldFewSegmentsAtATime` and `TestALongQueryGetsFewWorkers`.

**Failed attempts.** Charging tables from 256 KiB, so that such a query reads one partition at a time, still added 102 MB in two runs.
On paper: sharing one entry among absent terms saves nothing there, since the terms are present.
One worker for each call, which reuses its tables for the next partition, added 86 to 106 MB instead of 180 to 204 MB, in three runs each on a busy machine. With 64 partitions it added 116 to 137 MB instead of 279 to 289 MB.
It was not kept: it misses the limit, and denies long queries the idle cores.
