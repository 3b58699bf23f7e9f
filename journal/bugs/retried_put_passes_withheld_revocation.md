# The retry of a refused put granted what a withheld ACL had revoked

**Found by** the model test of `ingest`, with more seeds. An independent model-run test then showed it through `import` (`import_retries_put_past_withheld_revocation`).

**Symptom** An invalid line preceded a put with an ACL that got 429, and a narrower `set_acl` of that document. The last got 424 and closed nothing. The put's retry then gave access until the 424 line was sent again.

**Cause** A withheld ACL is compared with the stored lists, which lacked the put's.

**Fix** The withheld ACL of a refused put closes its register if it changes the lists at all. The put's retry opens that, unless a later ACL has closed it further.

**Wrong at first** The router failed such a request with 503. That missed the importer's separate requests, and stalled an overloaded import before its revocations (`import_stalls_behind_withheld_revocation`).

**Rejected** 424 for the put: one record without an ID would then withhold most puts of an overloaded import.

**Test** `TestRetriedPutPassesNoWithheldRevocation`.

**Cost** The document is hidden until the retry, as after any refused put that changes its lists.
