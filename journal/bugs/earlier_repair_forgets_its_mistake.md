# After an upgrade, a repeated mistake that 0.2.0 had repaired hid its document

**Found by** an independent model-run test of operations.

**Symptom** The mistake got 409, but closed its ACL or made the text await its version, until another repair.

**Cause** The converted fence had no hash of the discarded write, so every fenced write counted as a possible revocation.

**Fix** 0.2.0 stored hashes of its last eight discarded writes. The conversion assigns them to the fences from the end, and record format 5 compares a fenced write by that earlier hash too. A wrong assignment matches nothing, since the hash covers the version. So fences and backups need no new field.

**Limit** A write at cluster version 1 stores the fence without the hash, as 5489277e does, since replicas must agree. An edit that is refused under overload is known only by the current hash. Both cases still close the register, as does a repetition before the finalization (`earlier_repair_forgets_its_mistake_before_finalization`). The script now finalizes its upgrade.

**Test** `legacy.TestRepeatedMistakeOfAnOldRecordClosesNothing`, and `backup`'s test of feed lines.

**Cost** None.
