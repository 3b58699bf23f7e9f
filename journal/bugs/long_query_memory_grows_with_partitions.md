# A query of 16 KiB took over 100 MB on a node with many partitions

**Found by** an independent model-run test of intermittent tests.

**Symptom** With 128 partitions it added 124 to 197 MB, although the changelog listed that as fixed.

**Cause** The earlier fix bounded one call, but a node got up to eight in each round. Each parsed the query and had its own term tables.

**Fix** A query of 4 KiB or more is sent to a node in at most two calls a round. The case now adds 65 to 78 MB, and `long_query_memory` 75 MB.

**Test** `dispatch.TestCostlyReadHasFewerCalls`.

**Cost** Such a query uses fewer cores of a node that has over 16 of its partitions.
