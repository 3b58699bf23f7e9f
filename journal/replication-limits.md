# Suspected losses that are no bugs, or that have no fix

A model-run reading of the journal listed these as possible losses or leaks.

## Checked, and safe

| Suspicion | Check |
| --- | --- |
| A proof omits a voter whose promotion no reply knows as committed. | The barrier's model asked every voter of the true membership. Its proof now knows only the commits that the replies name, and takes only those voters' logs. All six scenarios stay safe, and a proof that keeps its own membership gives a stale read. The reason: a quorum without the old voters exists only after the second entry of a change, whose append tells an old majority that the first is committed. |
| A new leader checks a token before it has applied the revocation. | `TestFirstTokenCheckOfTermWaitsForCommittedRevocation` holds the revocation committed but unapplied. It fails without the barrier. |
| Pebble marks `DisableWAL` as untested. | Nothing new was run. [The review of its source](library-review.md) and the store's crash tests remain the evidence. |

## No fix

| Failure | Why |
| --- | --- |
| All disks are restored across a reboot, and every router has restarted. A token that was revoked after the copy works again (`restored_disks_revive_token`). | Every process then has exactly the state that a power loss before the revocation leaves, in which the token must work. With one later map left, the revocation is kept, as the case's control shows. |
| Two recoveries start from the same old disks, and most clocks are set back between them. | The second has no trace of the first, so only a clock can order them. Then the first counts as the later one. `--keep-history` overrides that. Not run. |
| A row of a replica's store changes without a record, with valid checksums. The replica answers from it until the next audit. | No disk fault writes valid checksums, so this takes a bit flip in memory, a defect, or another writer, which the fault model excludes. The audit's test changes the row through the store's own code, which would also update any digest that the replica keeps of its rows. Only a second replica could notice earlier, by repeating every search, at twice the cost. That was not built. |
