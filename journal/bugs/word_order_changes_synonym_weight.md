# The order of words changed a synonym's weight

**Found by** an independent model-run test of search properties.

**Symptom** `laptop OR notebook` and `notebook OR laptop` gave `ultrabook` different scores.

**Cause** A term kept the limit of the first word that added it.

**Fix** A term takes the highest weight among all its uses.

**Test** `search.TestOrderOfOperandsChangesNoScore`.

**Cost** It acts from cluster version 2.
