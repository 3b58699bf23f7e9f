# An import hung after about 86 MiB of refused records

**Found by** an independent model-run test of the clients and connectors.

**Symptom** After 12,000 invalid tickets, the import stopped reading and never exited, so a later revocation was not sent.

**Cause** A batch returned only the memory of its written records.

**Fix** The rest is returned once the batch is committed.

**Test** `transfer.TestRevocationFollowsAnyAmountOfRefusedRecords`.

**Cost** None.
