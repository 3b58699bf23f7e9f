# Refused imports took the capacity of the revocations behind a refused put

**Found by** an independent model-run test of writes and permissions.

**Symptom** Beside 100 imports, a request with one put and 20,000 removals of members got a plain 429, and removed nobody.

**Cause** All refused requests shared one class, which a few imports filled with the ACLs of new documents.

**Fix** A refused bulk request moves to a class of its own at its first line that is no edit. Moving it to the class of large permission requests was rejected: refused imports of `put` and `set_acl` pairs would then delay plain revocations.

**Test** `router.TestRevocationsBehindARefusedPutLeaveTheClassOfRefusedImports`.

**Cost** The class can hold 128 MiB. The lines before the first permission change, and the ACLs of puts, still compete with refused imports.
