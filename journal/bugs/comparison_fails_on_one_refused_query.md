# One invalid sampled query failed every comparison

**Found by** an independent model-run test of generations.

**Symptom** `vpn OR error:timeout` was sampled, a document then got the attribute `error`, and comparisons answered 400 for an hour.

**Cause** Only overload and size counted as refusals of one query.

**Fix** A query that a node finds invalid is skipped too, as is one of an organization that is being restored. Errors of a generation still fail the comparison.

**Test** `router.TestComparisonSkipsRefusedQueryButNotRefusedGeneration`.

**Cost** The report counts the skipped queries, but does not name them.
