# Three more ways past a line without an ID

**Found by** the model-run test of clients, while the exemption for puts with an ACL was being deleted.

**Symptom** Such a put exposed a password: behind a withheld `set_acl` with `refused_edits`, behind its own document's failure after 100,000 other failures in a request, and after 100,000 withheld records of an import.

**Cause** The comparison of versions omitted `refused_edits`. Beyond 100,000 scopes, a failure loses its document, which made it weaker for those puts, not stricter.

**Fix** [The exemption is deleted](../lines-without-id.md). An import counts its failed puts and deletes apart from the other records, which no put passes.

**Test** The case of this name, and `ingest.TestPutWithACLFollowsAFailureOfAnUnknownDocument`. The two large scripts passed, and are not kept, since they take over 100,000 lines each.

**Cost** As for the deletion.
