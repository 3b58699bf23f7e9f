# A refused read gave a repeated edit the next version in `grant_awaits`

**Found by** an independent model-run test of [an earlier fix](earlier_import_behind_proxy_misses_reused_version.md).

**Symptom** Half of 32 repeated updates of large documents had the next version, so a sender that awaited it hid them.

**Cause** A regression. The node refused the reads of large texts, and the router took that for no answer.

**Fix** It repeats a refused read until the request's deadline for edits.

**Test** `ingest.TestGrantAwaitsTheNextVersionIfAWithheldEditReusesAStoredOne`, and the case of this name.

**Cost** The response waits for those reads. After that deadline, the next version is still assumed.
