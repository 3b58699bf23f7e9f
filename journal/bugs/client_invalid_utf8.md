# The Go client merged identifiers that have invalid UTF-8

**Found by** an independent model-run test of the clients.

**Symptom.** Two Latin-1 names that differ in one byte became the same user or organization. One user found the other's document.

**Cause.** encoding/json writes U+FFFD for each invalid byte, so the router's check never saw it. Other encoding errors, such as a NaN, counted as
transient and failed a whole `WriteBulk`.

**Fix.** Every body is encoded with invalid UTF-8 as an error. An encoding error is an `invalid_request` that names the field, and fails only its own
operation in `WriteBulk`.

**Test.** `TestValuesWithoutAJSONEncodingAreRefused` and `TestBulkRefusesOnlyTheOperationWithInvalidUTF8`.

**Cost.** A text that was cut in the middle of a character is now refused. `strings.ToValidUTF8` restores the replacement. The client imports the JSON
library that the router uses.
