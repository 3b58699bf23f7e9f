# Repairs that survive replay, and attribute updates

[Intervals](bugs/import_revives_newer_delete.md) and [ranges](bugs/k1_repair_revives_forgotten_removal.md) have since replaced the counts and the midpoint described here.

## Problem

A repair lowers a version, and everything else in the system relies on the highest version winning. Three scenarios on 0.1.0 showed the result:

| Steps | Got |
| --- | --- |
| Import a full and an incremental backup around a repair, twice | The revoked and the deleted document were back. |
| Import a backup from before a repair into the live cluster | The repair was undone, and a later backup did not restore it. |
| Revoke at version 9 while the register is stuck, then repair to version 8 | The document was visible. |

The first two have one cause: a reset was applied once, and the stuck write any number of times. The third has another: a superseded write left no trace.

## Replay

| Option | Verdict |
| --- | --- |
| Ban the stuck version for ever | A backup can hold an earlier mistaken version. And a source that legitimately reaches a small stuck version would lose that write, perhaps a revocation. |
| Ignore lines whose position precedes the repair | Exact for one cluster. A copy gives the same change a later position, so its backups undo the repair. Kept only for backups of 0.1.0, which have nothing else. |
| **Each change carries its register's repair count** | Replayed changes are ordered by (count, version), a total order, so they commute. |

A write of the source system has no count and must join the current one. A line's `position` tells the two apart, so the count is omitted while it is 0, and
the feed of an unrepaired cluster is unchanged. A relay that strips `position` gets the guarantee of 0.1.0: replay in order. Reset lines stay for such readers.

## Revival

Storing every superseded write is exact but unbounded under redelivery. Storing only the highest fails when that one is a second mistake. So a register
keeps three past versions, 9 bytes each, and drops the one nearest below another. Correct and mistaken versions form clusters far apart, and the top of each cluster survives.
Overwritten values count too: a delete at 9, then the stuck put, then a repair to 8 is the same fault in another order.

The repair must decide which past writes were mistakes. A parameter would need a default, so the rule is the default: those nearer to the stuck version than to the repair's, unless they
remove something. Payloads are not kept, so a later removal is applied and any other later write makes the repair a conflict.

A repair that arrives through a feed meets writes that its author never saw. It therefore carries its threshold, and the copy keeps its own writes below that.
If such a write has lost its payload, the register becomes a removal just below its version: nothing older shows, and a retry applies.

Limits: with four or more clusters of versions, a middle one can be forgotten. Past writes are not in the feed, so a restored cluster starts without them.

## Wrong guesses

- I kept a digest of each past payload, to refuse a repair that reuses a version for another value. Two existing tests do exactly that, on purpose. The digest went.
- Letting a replayed repair win at an equal version also let it overwrite the placeholder removal. The property test found it at seed 0.
- Random traffic found two more within 20 s: a reset without a position did not outrank older lines, and a put after a bare `reset_acl` had a count but no ACL, which bulk refused.
- A node replays the tail of its 0.1.0 log with the new code, and its peers have applied that tail with the old. Records now have a format version, and old ones record no past writes.

`TestReplayInAnyOrderUndoesNoRepairOrErasure` fails 20 of 20 seeds without the comparison of counts. `TestRepairRevivesNothingThatALaterWriteRemoved` fails 10 of 10 without past writes.

## Attribute updates

| Option | Verdict |
| --- | --- |
| A put that reuses the stored text | Does not commute: if it overtakes the put before it, that put's text is superseded and lost. |
| A register with its own version sequence, like the ACL | Every put would need two versions, and puts of 0.1.0 have one. |
| A version for each attribute | Allows partial updates, but needs a tombstone for each name. |
| **A register of its own, with versions from the content's sequence** | It is visible while above the content's version. Liveness depends on puts and deletes alone. |

The put's own attributes stay stored beside the update, so that a retry of the put is still a duplicate. Medians of 31 requests on 3 local nodes, on a busy machine:

| Milliseconds | 1,000 documents | 380,000 in one partition |
| --- | --- | --- |
| Attribute update | 2.4 | 2.4 |
| Read an ACL | 1.2 | 0.9 |
| A term in every document, with `total`, filtered by equality | 2.8 | 295 |
| The same with `not`; `exists`; `all` of two | 2.9; 2.3; 2.8 | 301; 293; 350 |
