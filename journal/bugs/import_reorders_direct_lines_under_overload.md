# Under overload, an import applied a grant before the redaction above it

**Found by** an independent model-run test of recent fixes.

**Symptom** A file without feed positions had a put that removed a password, and then a `set_acl` for everyone. The put got 429, and a customer read the password.

**Cause** The import left the order within a request to the router, which [keeps it only for replayed lines](import_grant_passes_refused_redaction.md).

**Fix** The import sends `Genswitch-Ordered: true`, which applies that rule to all lines of the request. Other requests are unchanged.

**Test** `TestOrderedRequestRefusesADirectGrantWithItsEdit`, `TestImportRequestsAreOrdered`.

**Cost** An imported ACL that both revokes and grants waits for its refused edit. Sending the ACL in a later request would need no header, but would show each put's text under the previous ACL for a round trip, even without overload.
