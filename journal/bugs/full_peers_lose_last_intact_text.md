# A node deletes the last intact text after its peers have refused it for lack of space

**Found by** an independent model-run test of [the fix for a returning volume](late_volume_loses_last_intact_text.md). 5489277e loses the text too.

**Symptom** A text of 400 KB is damaged on two replicas, whose disks are full for 8 s when the third node's volume returns. That node deletes its copy, and then no node has the text.

**Cause** A repair needs space in a text file, and the sender only logs its failure.

**Fix** [The node keeps the texts that its peers need](../last-intact-text.md#keeping-only-the-texts-that-are-needed).

**Test** The script. In its control, the disks have space.
