# Detecting a second history

## Problem

Three disks were restored across a reboot while a fourth node, which had joined after their copy, was paused. They elected leaders and reused log indexes. When the fourth node
resumed, reads missed its acknowledged writes, and one history could overwrite or remove the other's replicas. Until the contact, this equals [two old disks](bugs/k6_two_old_disks.md). At the contact, it is decidable.

## What to compare

| Option | Verdict |
| --- | --- |
| The committed (index, term, digest), as first proposed | Rejected on paper. Both histories count terms up from the same value, so equal terms are likely. Only 128 digests are kept, and the control group has none. A leader that sends a snapshot has truncated the recipient's index. |
| A hash chain over all entries, with checkpoints | Rejected on paper. It hashes every entry on the append path, and still needs the hash at a truncated index. |
| Memberships alone, in `recover` | This was the earlier check, and is deleted. It missed histories with equal memberships, and ran after the overwrite. |
| **A random term after each proof, and the entry IDs around the last 8 such jumps** | Every second history starts with a proof, so its terms are new. Terms never fall along a log, so two committed IDs conflict if one has the greater term but not the greater index. |

A message grows by its sender's committed term and index, and a recovery number. The jumps are part of the membership, because snapshots, tombstones, replies to proofs and requests
for a new replica all carry one, and each of those can destroy a replica. `TestHistoriesConflictExactlyIfNeitherIsPrefixOfOther` checks on 5,000 random pairs of logs that these few IDs suffice.

Both sides stop, and tell their members, because the other history may know only a minority of them. A side with a later recovery does not stop, or a lost node could undo the operator's choice.

The first version stopped only the groups that had met. The reproduction still missed writes in 2 of 12 organizations, in all three runs: their partition had no replica on the fourth node, and was on the same old disks.
A replica that sees the other history itself now also stops its node's groups that have a majority on its voters' nodes. Those do not pass that on to further groups. Marking the disk as old instead was rejected on paper:
the first node would finish its new proofs before the second had heard of the conflict.

## Which history `recover` keeps

| Option | Verdict |
| --- | --- |
| Refuse until one side is listed as lost | The earlier rule. With one added node, only the restored side can be chosen, since the added node lacks some partitions. It then deleted, without saying so, restored replicas that had followed the other side. |
| The longer one | The first design. A model-run review pointed out that records without a client's write count too, so an idle restored history would beat acknowledged revocations. |
| **The original one, unless `--keep-history` names a node** | The original is the side that continues without a jump. If both have one there, the longer wins. The report names every replica before it is deleted. |

Moving a discarded replica aside was not built: a node's replicas share one store, and erasures would have to reach the copy.

## Limits

- Two histories draw the same term with a probability of about n in 2^28, for n elections. The digests remain for that, and for a machine that is rolled back with its memory, which passes no proof.
- Releases that keep only 8 jumps have [dropped the earlier ones](bugs/reboots_hide_second_history.md) for good.
- Histories without a common member meet only [through a map](bugs/retired_copies_delete_second_history.md), if a leader tries to place a replica on a node of the other, or in `recover`.
- A node that the map lacks [registers only after a recovery that it has missed](bugs/restored_disks_wipe_last_later_node.md).
