# A router refused a partition that had a majority, because its renewals asked only dead ones

**Found by** an independent model-run test of overload.

**Symptom.** With 96 of 99 nodes killed, a quarter of the routers still answered 503 for the surviving partition after 10 s.

**Cause.** Each renewal asked eight random partitions of 33 copysets, and waited 3 s for them.

**Fix.** A renewal asks partitions with a majority of suspected nodes last. Once all that it has asked are such, it asks a further one, outside the limit of eight.
In the script, the last search that failed started 0.6 s after the kills.

**Test.** `auth.TestOneRenewalFindsTheOnlyLivePartition`.

**Cost.** A renewal asks one further partition in 100 ms. Nodes that are silent, instead of refusing connections, must first fail a probe, and those are [limited](../extra-calls.md).
