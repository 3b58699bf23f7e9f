# An import forgot a conflict when a later batch repeated the stored put

**Found by** an independent model-run test of the clients and connectors.

**Symptom** A redaction got 409. A later batch repeated the stored put, and then allowed everyone, who read the old text.

**Cause** The importer took any later edit of that version for the correction, and dropped the conflict's protection at the document's first line.

**Fix** A failed record's scope lasts for the whole import, and its dependents are [withheld](../withheld-lines.md). The script's setup now also accepts a withheld grant.

**Test** `transfer.TestGrantOfAResumedImportFollowsTheRefusedEditsBeforeTheCheckpoint`, `e2e.TestFailedLinesExposeNothingAndTheirCorrectionsConverge`.

**Cost** That of [withholding](../withheld-lines.md#cost).
