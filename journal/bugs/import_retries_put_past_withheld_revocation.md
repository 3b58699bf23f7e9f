# An import's retried put granted what a withheld ACL had revoked

**Found by** an independent model-run test of the fixes to writes.

**Symptom** After an invalid record and a brief overload, the revoked user found the ticket.

**Cause** The later ACL was compared with lists that the put's retry then replaced.

**Fix** [The refused put's withheld ACL closes its register](retried_put_passes_withheld_revocation.md).

**Test** `TestRetriedPutPassesNoWithheldRevocation`.

**Cost** See the linked entry.
