# An export looped on one empty page

**Found by** an independent model-run test of backups.

**Symptom.** With reads of over 2 s, an export transferred 188 MiB and wrote no change.

**Cause.** The page ended at its time limit before an idle partition was closed, and dropped what it had read. The export counted a cursor that did not move as being in its first pass, which has no timeout.

**Fix.** The time limit applies only once the page has advanced. A cursor that does not move uses up the catch-up timeout.

**Test.** `router.TestSlowFirstReadStillAdvancesFeed` and `transfer.TestExportFailsIfItsCursorStops`.

**Cost.** A slow page can take up to the request's 10 s.
