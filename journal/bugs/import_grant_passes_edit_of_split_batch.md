# A grant in the second request of a batch passed a failed edit in its first

**Found by** an independent model-run test of the clients and connectors.

**Symptom** A full batch grew beyond one request. Its first line got 400, and the membership in its second request exposed the old text.

**Cause** Invalid edits were noted only after their batch.

**Fix** Each response adds its failures at once, and each request gets its placeholders when it is built. The script's setup now also accepts a [withheld](../withheld-lines.md) membership.

**Test** `transfer.TestSecondRequestOfABatchFollowsTheFailureInItsFirst`.

**Cost** That of [withholding](../withheld-lines.md#cost).
