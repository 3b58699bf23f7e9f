# Deletes and revivals were not charged for the ACL of an unapplied record

**Found by** reading [the fix for ACLs of the same record](acl_of_same_record_is_not_charged.md), and reproduced by a model-run test.

**Symptom.** An ACL of 10,000 names, sent together with requests that deleted and revived its document, delayed another organization's revocations by up to 5.8 s.

**Cause.** Those records were measured before the ACL was in the store.

**Fix.** The leader also measures the wide ACLs of the records that it has proposed, and truncates a record again if one was added while it waited. The delay is now at most 0.3 s.

**Test.** `store.TestACLWorkIncludesACLsOfUnappliedRecords`.

**Cost.** While wide ACLs are being written, a record's documents can be looked up twice.
