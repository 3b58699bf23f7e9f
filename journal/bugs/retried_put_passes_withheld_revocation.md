# The retry of a refused put granted what a withheld ACL had revoked

**Found by** the model test of `ingest`, with more seeds. No real cluster was run.

**Symptom** A request had an invalid line, a put with an ACL that got 429, and a narrower `set_acl` of that document. The last got 424 and closed nothing. The put's retry then gave access until the 424 line was sent again.

**Cause** A withheld ACL is compared with the stored lists, which lacked the put's.

**Fix** Such a request gets 503 as a whole, like one whose closure cannot be written.

**Rejected** 424 for the put: one record without an ID would then withhold most puts of an overloaded import.

**Test** `TestWithheldRevocationOfARefusedGrantFailsTheRequest`. The model passed 120,000 seeds.

**Cost** The request is repeated until its put is admitted.
