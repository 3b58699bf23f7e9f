# A full node never received the erasure or drop that would free it

**Found by** an independent model-run test of storage (also as `full_node_never_gets_drop`).

**Symptom.** A node under half of its reserve kept an erased organization's text, and the files of a dropped generation, for ever.

**Cause.** Leaders send such a node no entries, and both removals are entries.

**Fix.** A suspended replica deletes the generations that the cluster map has dropped. After 20 s it also asks the other voters for the erasures in its
range. If it has missed one, it asks its leader to recreate it. The leader removes it only while the others are a healthy majority with space, and the
empty successor gets a snapshot once that fits.

**Test.** `TestFullNodeFreesDroppedGenerationAndErasedOrg`. [Redaction](../missed-erasures.md) has since replaced the recreation.

**Cost.** The partition has two voters until the snapshot fits or the replica has moved. Before, the full node could stand in for a failed one if its
backlog fitted in half of the reserve. A node without any free byte needs [its ballast](erasure_waits_for_disk_without_free_byte.md) to record the removal.

**Failed attempts.** Two designs were rejected on paper. Sending the backlog needs more space than the node has. Applying the erasure out of order
changes the outcomes of the records before it, and so the digest.
