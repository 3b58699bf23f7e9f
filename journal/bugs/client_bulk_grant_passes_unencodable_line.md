# A grant passed an operation that the Go client could not encode

**Found by** an independent model-run test of the clients.

**Symptom** `WriteBulk` had a redacting put whose title was cut inside a character, and then a grant. The items were 400 and 200, and the new reader found the old text.

**Cause** The client failed the put locally, so no router saw it.

**Fix** The client sends an invalid placeholder with the operation's valid names, so the grant is [withheld](../withheld-lines.md). It marks that request with `placeholders=true`, which an earlier router refuses.

**Test** `client.TestPlaceholderOfAnUnencodableOperationPrecedesLaterOnes`, `e2e.TestFailedLinesExposeNothingAndTheirCorrectionsConverge`.

**Cost** An earlier router fails such a call as a whole.
