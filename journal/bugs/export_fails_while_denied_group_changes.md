# An export did not finish while an allowed and denied group kept changing

**Found by** a model-run test of [the cut of the feed](feed_readers_starve_export.md), which caused it.

**Symptom.** With 300 writes a second to such a group of a split organization, edits of its documents and 50 ms of delay on all links, no page caught up.

**Cause.** Every attempt at a cut met both kinds of write. That entry shows that no reader can order them without delaying one.

**Fix.** When all attempts have failed so, the router asks the home partition's leader to hold that organization's membership writes, and makes one more.
The hold lasts for twice the measured attempt, at most 3 s. Nobody ends or extends it, and none starts for twice as long afterwards. The attempt checks its cut as before, so a lost hold costs only time.
[Pages without a snapshot](previous_export_never_catches_up.md) do the same.

**Test.** `e2e.TestExportFinishesWhileAnAllowedAndDeniedGroupChanges`, `router.TestFeedHoldsMembershipsAfterFindingNoCut` and `replica.TestHoldDelaysOnlyTheSplitOrganizationsMembershipsAndPauses`.
On a loaded machine, the original case's export finished in 3 of 3 runs, and in one with 200 ms of delay. No write failed.

**Cost.** In those runs, the slowest membership write took 3.0 to 4.1 s. A bulk record that has such a write waits as a whole. If an attempt takes over 3 s, there is no hold and no cut.
That was so with 400 ms of delay, at which 12% to 37% of the writes got 503 even without such a group.

**Failed attempts.** On paper: a cut that only removes access would have to invent an ACL or omit a document, and the backup would then lose an acknowledged write.
