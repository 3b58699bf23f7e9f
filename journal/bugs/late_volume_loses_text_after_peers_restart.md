# A returning volume deletes the last intact text if its peers have just restarted

**Found by** a model-run test of variants of [the fix for a returning volume](late_volume_loses_last_intact_text.md).

**Symptom** A text is damaged on two replicas, whose nodes restart just before the third node's volume returns. Then no node has the text.

**Cause** Before a deletion, a node sends only the texts that its peers have found unreadable since their start.

**Fix** [The node keeps the texts that its peers need](../last-intact-text.md#keeping-only-the-texts-that-are-needed).

**Test** The script, and `TestUnreadableTextIsListedAfterARestart`. In its control, the third node stays down instead of starting without its volume.
