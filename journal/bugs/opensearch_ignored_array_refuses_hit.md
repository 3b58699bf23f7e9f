# An ignored array refused its hit

**Found by** an independent model-run test of the clients and connectors.

**Symptom** With `--field chunks.vector=-`, a hit exceeded the limit of mapped values.

**Cause** Only an ignored object was skipped. The elements of an ignored array were collected.

**Fix** Every value at an ignored path is skipped, unless another rule needs it.

**Test** `TestIgnoredArrayCountsTowardNoLimit`.

**Cost** None.
