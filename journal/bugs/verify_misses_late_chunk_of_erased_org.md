# `backup verify` missed an erased organization's late chunk

**Found by** the model that wrote [the previous fix](paused_node_stores_erased_data_again.md), and then reproduced on processes.

**Symptom** The storage carried out a write after its node had died and the erasure had ended. The chunk kept the text, and `verify` found nothing.

**Cause** `verify` read only the chunks that a manifest lists.

**Fix** In the backups that a completed erasure covers, it also reads the unlisted chunks, and reports one with erased lines. `backup erase` removes it.

The arrival itself cannot be prevented: S3 has no condition on another object, so nothing can invalidate a request that is under way, and its delay has no bound.

**Test** `backup.TestVerificationFindsAChunkThatArrivedAfterTheErasure`, and the case of this name.

**Cost** One listing for each such backup in a verification.
