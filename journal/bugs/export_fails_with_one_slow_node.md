# One node's latency made exports fail under light writes

**Found by** an independent model-run test of [the fix for inconsistent backups](backup_publishes_text_before_redaction.md), which caused it.

**Symptom.** With 200 ms of delay to one node and 50 writes a second, no page caught up.

**Cause.** Every page first chose its instant 20 ms ahead, and ran out of time before the margin had grown past the latency.

**Fix.** The margin starts from the page's slowest read, and the hold of memberships grows with it. The first attempt holds them already if one changed recently.

**Test.** `router.TestFeedCatchesUpOverSlowLink`.

**Cost.** On such a link, a page can delay a split organization's membership writes by up to 4.3 s.
