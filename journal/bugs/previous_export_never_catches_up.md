# A feed reader without a snapshot never caught up

**Found by** an independent model-run test of [the hold on membership writes](export_fails_while_denied_group_changes.md).

**Symptom** A split organization took 120 edits and 120 writes a second to a group that its ACLs allow and deny, over links with 20 ms of delay. The `export` of 6ac343d failed after a minute.

**Cause** Only opening a snapshot asked for the hold, and readers written for 6ac343d open none.

**Fix** Every page asks for it once its attempts at a cut have failed. The leader already limits holds to a third of the time, whatever the number of readers.

**Test** `TestFeedHoldsMembershipsAfterFindingNoCut`.

**Cost** Under that load, a reader that polls the feed keeps delaying the organization's membership writes, each time by 50 ms plus two attempts, and at most 3 s.
