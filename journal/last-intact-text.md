# Why does a returning volume still delete the last intact copy of a text?

`late_volume_loses_last_intact_text` is open. A text is damaged on two replicas, and the third node starts once without its volume. When the volume returns,
the node deletes the only intact copy. With `--control`, where the node only stays down, the text is repaired.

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

## What a fix needs

This design was not built.

- **One condition for both deletions.** A removed replica and `discarded/` stay until a current voter has read every text of their key range intact, or has found it damaged in the kept copy too.
  The condition cannot depend on the node's map, which is outdated at a start. The verifier records no result of a pass, so this needs a new call, at cluster version 2.
- **A way to fetch from a kept copy.** `ReadStoredText` must fall back to it, and `fetchText` must ask nodes outside the placement. The `Redactor` opens the same store, so both must share one handle.
- **Erasures meanwhile.** A kept copy must be [redacted](../docs/development/architecture.md#one-missed-erasure) within the bound of an erasure, and must not serve an erased text.
  Redaction already covers `discarded/` and a replica that is kept after a missed split.
- **A rule for disk space.** The verifier reads at most 256 texts a second, so a pass over a million takes more than an hour. A node that keeps `discarded/` until its new replicas are
  verified needs room for both, and otherwise never gets them.
- **Tests** with more nodes than replicas, where the replica has moved to another node, and with an erasure and a full disk while the copy is kept.
