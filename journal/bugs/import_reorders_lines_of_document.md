# An import's later batch passed an earlier line of the same document

**Found by** a model's reading of the import, during an independent model-run test of overload.

**Symptom** While a put that removed a secret was refused or slow, a `set_acl` of the next batch gave everyone the old text.

**Cause** Batches were in flight together, since the final state does not depend on their order.

**Fix** A batch waits for the batches in flight that share a document with it. A `set_acl` stays in the batch of a directly preceding line of its document.

**Test** `TestLineWaitsForAnEarlierBatchWithItsDocument`.

**Cost** A file that repeats documents within a few thousand lines is written one batch at a time.
