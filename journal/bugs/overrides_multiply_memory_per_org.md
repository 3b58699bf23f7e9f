# Each override's index kept state for every organization of the node

**Found by** an independent model-run test of generations.

**Symptom** With 40,000 organizations, overrides for 32 of them took 1.8 GiB. Their creation delayed revocations and searches by 3 to 4 s.

**Cause** Every index created an `orgIndex`, a subscription and a first round for each organization, also outside its scope, within the partition's apply.

**Fix** An index creates them only within its scope. The admission of a large record counts one index for each generation, not all indexes.

**Test** `generation.TestIndexKeepsNothingForOrganizationsOutsideItsScope`.

**Cost** None.
