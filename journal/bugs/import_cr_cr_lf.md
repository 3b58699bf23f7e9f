# CR CR LF line endings altered text and ended the import

**Found by** an independent model-run test of the clients.

**Symptom.** A last field kept a CR, and a quoted one gave a false quote error.

**Cause.** encoding/csv removes only one CR. In a file with CR endings, a CR LF also became two line breaks.

**Fix.** The ending of the first line, and CR LF, are each read as one LF.

**Test.** `TestLineEndingsWithCR`.

**Cost.** None.
