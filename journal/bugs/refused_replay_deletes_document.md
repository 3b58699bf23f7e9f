# A replayed put that was refused deleted the document

**Found by** an independent model-run test of leads from the code.

**Symptom** After a 409 for its ACL the document was 404. A conflict of the content emptied an ACL with `acl_repair` likewise.

**Cause** The resets that a line implies were stored before the write was decided.

**Fix** An operation decides all of its registers in memory, and stores them only if none refuses.

**Test** `TestRefusedReplayAppliesNoRepair`.

**Cost** None.
