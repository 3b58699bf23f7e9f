# An import ignored the failure of an ACL that it had sent without its put

**Found by** an independent model-run test of the clients and connectors.

**Symptom** A put with a conflicting ACL got 503. A later batch's edit then reached the readers that the ACL was to remove.

**Cause** The ACL was sent as its own line, whose 409 was not noted before later batches started.

**Fix** A failure of such a line counts as its record's, so the edit is [withheld](../withheld-lines.md). The script's setup now also accepts that.

**Test** `transfer.TestEditFollowsAnACLThatFailsWithoutItsRefusedPut`.

**Cost** That of [withholding](../withheld-lines.md#cost).
