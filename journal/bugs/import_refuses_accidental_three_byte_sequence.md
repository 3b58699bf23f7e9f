# A word in a single-byte encoding was refused as UTF-8

**Found by** an independent model-run test of the clients.

**Symptom** `Plášť` in windows-1250 and `чай` in ibm866 were refused, with the right `--encoding`.

**Cause** Any sequence of three bytes counted as proof of UTF-8.

**Fix** One whose bytes are all lowercase or caseless letters of the named encoding is weighed [like a sequence of two](import_refuses_valid_single_byte_text.md).

**Test** `TestSingleByteWordThatIsOneUTF8SequenceIsAccepted`.

**Cost** A UTF-8 row whose only non-ASCII text is such an isolated character is not detected.
