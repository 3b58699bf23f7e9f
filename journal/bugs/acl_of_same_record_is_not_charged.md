# Deletes and revivals were not charged for an ACL of their own record

**Found by** an independent model-run test of overload.

**Symptom** Bulk requests that set an ACL of 10,000 names, and then deleted and revived its document 123 times, delayed another organization's
revocations by up to 7.5 s.

**Cause** `MeasureACLWork` read only the stored document, which had no ACL yet.

**Fix** It follows each document's liveness and largest ACL through the record. [Earlier, unapplied records](acl_of_unapplied_record_is_not_charged.md) count too.

**Test** `TestACLWorkIncludesACLsOfEarlierOperations`.

**Cost** Such a request takes more records.
