# The client reported an applied write as certainly refused

**Found by** an independent model-run test of the clients.

**Symptom.** A response was lost, and the token expired before the retry. `AddMember` returned 401, although the member was added.

**Cause.** The client remembered an attempt with an unknown outcome only if the last one got 429. `WriteBulk` did the same for lines, and forgot a
lost response to a whole request.

**Fix.** After an attempt that may have been applied, any refusal is returned as an unknown outcome that quotes it, and a line's 409, 410 or 429 as
503. Reads and failed connections are exempt, since they apply nothing. A proxy's 408 or 429, which has no `code`, is retried too.

**Test.** `TestRefusedRetryOfAWriteHasUnknownOutcome`, `TestBulkItemsAfterARetry`, `TestRollbackKeepsAnUnknownOutcomeAcrossEpochs` and
`TestRefusalsOfAProxyAreRetried`.

**Cost.** A true refusal after a 503 takes one more call to show as such.
