# The Go client repeated a grant without the invalid edit before it

**Found by** an independent model-run test of the clients.

**Symptom** The first attempt returned 400 for a redaction and 503 for a grant. The retry had only the grant, which exposed the old text.

**Cause** The protection of an invalid line lasted for one request, but its dependents could get a status that asks for a retry.

**Fix** A line that must follow a failed one never gets 429 or 503. It is [withheld](../withheld-lines.md) with 424, or the whole request gets 503 if its revocation cannot be written. The status is decided after the last record, since an edit can be refused before an earlier line gets its 409. Resending the failed lines from the client was written first, and deleted as redundant.

**Test** `ingest.TestRequestFailsIfAWithheldLineCannotRevoke`, `ingest.TestRefusedEditIsWithheldIfAnEarlierLineFailsAfterward`, and `ingest.TestNoLinePassesAnInvalidOrConflictingOne`, which now repeats only the lines with 429 or 503.

**Cost** One unavailable partition can then make a sender repeat a whole request.
