# A put passed a redaction that an earlier request had withheld

**Found by** an independent model-run test of the fixes to writes.

**Symptom** After a line without an `id`, an attribute update got 424. The next request repeated the invalid line, yet its put with a wider ACL was written, and everyone read the password. 5489277e had written the update.

**Cause** A put with an ACL was exempt from following a line whose document is unknown.

**Fix** [The exemption is deleted](../lines-without-id.md), and `import` has its own rule.

**Test** `ingest.TestNoLinePassesAnInvalidOneThatLaterRequestsRepeat`, the case of this name, and `import_continues_after_record_without_id`.

**Cost** Such a put gets 424.
