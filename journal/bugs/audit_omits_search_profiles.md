# The audit log omitted requests for search profiles

**Found by** an independent model-run test of access and limits.

**Symptom** Neither a granted nor a refused request with `"profile": true` was logged.

**Cause** Only the endpoint decided what is audited.

**Fix** The field decides too, and is read before the body's other checks. The reads of upgrades, backups and restores, which are polled, are now listed as exceptions.

**Test** `TestRequestForProfileIsLogged`.

**Cost** None.
