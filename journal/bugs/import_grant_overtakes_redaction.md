# An import's later batch passed an earlier line of the same document

**Found by** an independent model-run test of a standby that was searched during an import.

**Symptom** While a put that removed a secret was refused or slow, a `set_acl` of the next batch gave everyone the old text.

**Cause** Batches were in flight together, since the final state does not depend on their order.

**Fix** A batch waits for the batches in flight that share a document with it. A `set_acl` stays in the batch of a directly preceding line of its document.

**Test** `TestLineWaitsForAnEarlierBatchWithItsDocument`.

**Cost** A file that repeats documents within a few thousand lines is written one batch at a time.

**Open** An increment has only a register's last write. After a redaction, a grant and another edit, the grant precedes the only put in the file, so [keeping the order does not help](import_exposes_old_text_until_its_end.md).

The same overlap made an import of 7,000 rising versions of one document warn of 4,500 superseded ACLs. It now reports none.
