# A drained node exited with its last replica on disk

**Found by** the model-run test of [the offer of texts](late_volume_loses_last_intact_text.md), which caused it.

**Symptom** With a paused peer, a drained node sometimes exited before it had deleted its last replica.

**Cause** The offer waited 2 s for that peer. A node that stopped meanwhile left the removal to its next start, which a drained node does not have.

**Fix** A stopping node finishes the offer and the removal.

**Test** The script. The bug depends on a race, and showed in one of three runs.

**Cost** A stop during a removal takes up to 2 s longer if a peer is silent, and up to 15 s while texts are sent.
