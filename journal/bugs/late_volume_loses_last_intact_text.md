# A returning volume deleted the last intact copy of a text

**Found by** a model-run test of damaged texts.

**Symptom** A text is damaged on two replicas, and the third node starts once without its volume. After the volume has returned, no node has the text.

**Cause** The group had dropped the volume's identity, so no peer fetched from it, and it deleted its replica or its `discarded/` data.

**Fix** Before either deletion, the node asks the others which texts they cannot read (`ListUnreadableTexts`), and sends its copies (`RepairTexts`). A recipient replaces only a stored text that it cannot read.
[The decision](../last-intact-text.md) has two earlier attempts.

**Test** The script, and `store.TestOfferedTextRepairsOnlyAStoredUnreadableText`.

**Limit** Damage that no running node has detected is not repaired: `late_volume_loses_text_after_peers_restart`.

**Cost** Two new calls at cluster version 2. Each deletion waits for one round trip, for 2 s if a peer is silent, and for at most 15 s.
