# A volume that returns after a crash deletes the last intact text, although its peers ask for it

**Found by** an independent model-run test of [the fix for a returning volume](late_volume_loses_last_intact_text.md). 5489277e loses the text too.

**Symptom** A text is damaged on two replicas. The third node is killed, and starts once without its volume. When that returns, it sends no text, and then no node has it.

**Cause** Recent texts are durable only in the log. The removal stops the replica before it has replayed that, and the offer reads only the store.

**Fix** [The node keeps the texts that its peers need](../last-intact-text.md#keeping-only-the-texts-that-are-needed).

**Test** The script, and `TestDiscardedDataSuppliesATextWhoseDamageIsUnknown`. Its control stops the node with SIGTERM.
