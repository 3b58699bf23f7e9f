# A restore undid an acknowledged rollback

**Found by** an independent model-run test of backups.

**Symptom** The target answered 200, and had the rejected generation again two seconds later.

**Cause** The loader copies the backup's generations and route every 250 ms.

**Fix** Control changes of either are refused while a restore of the cluster reads a repository.

**Test** `e2e.TestStandbyKeepsItsGenerationsAndItsSchedule`.

**Cost** Such changes must follow the activation.
