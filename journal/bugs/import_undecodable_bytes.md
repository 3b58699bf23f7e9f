# With --encoding, undecodable bytes were replaced and the row was applied

**Found by** an independent model-run test of the clients.

**Symptom.** A UTF-8 row in a Shift JIS file got a garbled deny list.

**Cause.** The decoders write U+FFFD, so the check for valid UTF-8 always passed.

**Fix.** A U+FFFD that the input does not contain refuses its record, in UTF-16 too. So does a record that is UTF-8 under another `--encoding`.

**Test.** `TestRowsInAnotherEncodingAreRefused`.

**Cost.** Records in another encoding are encoded once more. One whose only non-ASCII bytes happen to be valid UTF-8 is refused.
