# An ACL in a later window passed the omitted ACL of a refused put

**Found by** the model-run test of clients.

**Symptom** On a low disk, a put with ACL 3 got 429. A `set_acl` with the older, wider ACL 2 followed 50,000 lines later, and exposed the document.

**Cause** That of [the same leak within one window](older_acl_passes_omitted_acl_of_refused_put.md).

**Fix** The older ACL is withheld with 429.

**Test** `ingest.TestOlderACLPassesNoACLOfARefusedPut`.

**Cost** See that entry.
