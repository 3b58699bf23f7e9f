# A resumed import warned of ACLs that it had applied

**Found by** an independent model-run test of other tests' leads.

**Symptom** It reported 2,000 ACLs as not applied, although each document had the input's last one.

**Cause** Repeated records lost to the import's own later ones, and only a winner in the same request was excused.

**Fix** The summary remembers the documents whose ACL lost, and removes them when a later record's ACL is applied or a duplicate.

**Test** `TestACLThatLostToALaterRecordIsNotReported`.

**Cost** Up to 250,000 documents in memory. Those beyond, and those before a further interruption, stay in the warning.
