# The feeder deleted every document on an earlier release

**Found by** an independent model-run test of other tests' leads.

**Symptom** Against a47f7d4, which lacks `exact_text`, the feeder deleted each document that it sent, and emptied the outbox.

**Cause** It took every `invalid_request` for a fault of the row. A revocation with a misspelled field was dropped in the same way.

**Fix** A line with an unknown field is retried, and its revocations become due. Earlier releases have no code for that error, so the feeder reads its detail.

**Test** `TestUnknownFieldDeletesNoDocumentAndNoRevocation`.

**Cost** None.
