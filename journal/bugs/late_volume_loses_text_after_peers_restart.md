# A returning volume deletes the last intact text if its peers have just restarted

**Found by** a model-run test of variants of [the fix for a returning volume](late_volume_loses_last_intact_text.md).

**Symptom** A text is damaged on two replicas, whose nodes restart just before the third node's volume returns. Then no node has the text.

**Cause** Before a deletion, a node sends only the texts that its peers have found unreadable since their start.

**Fix** Open: tried and failed. [Two attempts](../last-intact-text.md#attempts) to fetch from the returning copy failed, and the third change leaves this case. [A complete design](../last-intact-text.md#what-a-complete-fix-needs) was not built.

**Test** The script, an expected failure. In its control, the third node stays down instead of starting without its volume.
