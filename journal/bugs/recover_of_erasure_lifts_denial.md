# After `recover` had undone part of an erasure, a denied user read the documents

**Found by** an independent model-run test of writes and permissions.

**Symptom** An organization's documents allowed everyone and denied a group. `recover` brought back one partition, while the home partition stayed erased. A member of that group found 18 of 40 documents.

**Cause** The erased home partition resolved the user without groups. Only the order of erasing had guarded against that.

**Fix** An erased home partition resolves a user to no principals, not even `everyone`.

**Test** `TestErasedHomePartitionResolvesNoPrincipal`.

**Cost** The returned documents stay stored until the erasure is repeated, as the report of `recover` advises.
