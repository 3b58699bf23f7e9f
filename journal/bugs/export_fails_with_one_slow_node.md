# One node's latency made exports fail under light writes

**Found by** an independent model-run test of [the fix for inconsistent backups](backup_publishes_text_before_redaction.md), which caused it.

**Symptom.** With 200 ms of delay to one node and 50 writes a second, no page caught up.

**Cause.** Every page first chose its instant 20 ms ahead, and ran out of time before the margin had grown past the latency.

**Fix.** Pages [no longer choose an instant](feed_readers_starve_export.md).

**Test.** `router.TestFeedCatchesUpOverSlowLink`.

**Cost.** See that entry.

**Failed attempts.** Starting the margin from the page's slowest read only moved the failure to 300 ms.
