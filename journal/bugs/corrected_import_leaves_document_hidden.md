# A corrected import left a valid document hidden

**Found by** an independent model-run test of the connectors.

**Symptom** Two rows had one ID, and a membership followed. After the second row got its own ID, the import exited with 0, but the first document awaited a version that no input had.

**Cause** A conflict before a grant made its document await the next version.

**Fix** A failed line changes no register. The membership is [withheld](../withheld-lines.md), and the corrected import writes it.

**Test** `e2e.TestFailedLinesExposeNothingAndTheirCorrectionsConverge`, which requires the source's state after the last correction.

**Cost** That of [withholding](../withheld-lines.md#cost).
