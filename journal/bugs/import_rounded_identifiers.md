# Rounded identifiers passed in the org column and in other exponent forms

**Found by** an independent model-run test of the clients.

**Symptom.** `3.60001E+11` became an organization, and `1e+05` or `17.0` an ID.

**Cause.** One spelling was checked, in one column.

**Fix.** Every exponent form, and a final `.0`, is refused in `id`, `org` and principals.

**Test.** `TestRowsThatCouldBeMisreadAreRefused`.

**Cost.** An ID that really is `2.0` needs NDJSON.
