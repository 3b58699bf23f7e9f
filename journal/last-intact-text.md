# How does a returning volume keep the last intact copy of a text?

In `late_volume_loses_last_intact_text`, a text is damaged on two replicas, and the third node starts once without its volume. When the volume returned,
the node deleted the only intact copy. With `--control`, where the node only stays down, the text is repaired.

## Cause

1. The leader drops the replaced identity once it is silent (`isMemberLost`), whether or not the new replica has every text. The planner then retires it.
2. The returning replica hears of its removal from a peer, and deletes its store (`removeAfterPendingSplits`). That can precede the map that retires its identity.
3. What is left moves to `discarded/`, which is deleted once every group has a leader (`mayNeedDiscardedData`).
4. `ReadStoredText` reads only the running identity's store, and `listTextHolders` names only voters and learners. So no peer could fetch the text from a kept copy.

## Attempts

Neither change was kept.

| Change | Result | Why |
| --- | --- | --- |
| `listTextHolders` also asks a voter whose address a move's target has taken. | The text was lost, in one run of one. | `registerNode` has already put the new identity in the placement, so the former one is in no list. The snapshot still omitted the text. |
| `adoptMembership` removes no replica of an identity that the map lists as replaced or retired. | No node had the text, in four runs of four. | In one run, the removal arrived before the map. In three, the store reached `discarded/`, and was deleted there. |

A snapshot that waits for the text is no fix either. That of 5489277e waits: the new replica stays a learner, the identity is still retired, and the text is lost.
That run logged no `removing replica`, so step 3 alone suffices. Waiting would also bring back [a replica that never catches up](bugs/unreadable_text_keeps_replica_lagging.md),
since no peer can tell an unmounted volume from a destroyed one.

## Decision: offer the texts that are known to be damaged

The snapshot for the empty volume reads every text, so the other replicas usually know of the damage before the volume returns. Each store now remembers the keys that it could not read.
Both deletions first ask for those keys, and send the texts. That needs no kept copy, so it changes neither the erasures nor the disk space, apart from a delay of at most 15 s.

| Variant, one run each | Result |
| --- | --- |
| Five nodes, also with a paused one; three nodes with a paused peer | Repaired |
| 40 damaged texts of 300 KB, in six partitions | Repaired |
| An absence of 1 s, and of 3 s | Repaired |
| One peer is killed and restarted during the absence | Repaired |
| All nodes are killed right after the offer | Repaired |
| The organization is erased during the absence | The text was sent, since erased texts stay in the table for 10 s. Within a minute, no text file had it. |
| **Both peers restart just before the volume returns** | **Lost**, unless a read finds the damage again in time (`late_volume_loses_text_after_peers_restart`) |

The text is also lost if the offering node had crashed before its store was flushed (`crashed_volume_loses_last_intact_text`). The removal stops the replica before it has replayed its log, and the offer reads only the store.
Both the removal and the end of a retired identity would have to wait for the replay and a flush. That was not built.

It is lost too if no snapshot, read or verifier has reached it yet, if the nodes that know of it do not answer within 2 s or cannot write it (`full_peers_lose_last_intact_text`), or if the offering node is killed during the offer of a removed replica.

Rejected: a peer that reads all texts of the range when asked. A returning node removes all its replicas at once, so unpaced reads would delay searches, and paced ones would keep unredacted replicas beyond the bound of an erasure.

## Keeping only the texts that are needed

Three losses remained: after a crash, on full peers, and after the peers' restart. I had assumed that a fix must keep the whole copy until a voter has verified every text.
That needs a new call, redaction of a removed replica, and room for the data twice. Each loss has a smaller cause:

| Loss | Change | Rejected |
| --- | --- | --- |
| The peers forget the damage | The store saves the set of unreadable keys. | A pass over all texts on request: over an hour for a million. |
| The text is only in the log | The peers name its digest, and the node searches its log files for that. | Replaying before the removal changes the Raft protocol. Deriving the key from an entry is unsafe, since a timestamp depends on the state, and the entry may be uncommitted. |
| The peers' disks are full | The node writes that text to `rescued/`, and repeats the offer. | Waiting with the removal would keep an unredacted replica. |
| No peer has read the text yet | `discarded/` stays until the node's new replicas have their snapshots, if the disk has room. | Waiting regardless of space: the snapshots might never fit. |

The three scripts pass. `TestDiscardedDataSuppliesATextWhoseDamageIsUnknown` fails without the last change. Its first version passed without it: restarting a peer made it index the text, and so repair it from the other.

A text is still lost if nobody has noticed its damage when a replica is removed, or when `discarded/` must make room, and if the node is killed between a removal and its offer.
