# A partition that `recover` recreated passed a restore's line count with lines missing

**Found by** an independent model-run test of operations, as a lead, and then reproduced on processes.

**Symptom** The activation succeeded, and 18 of 40 documents were missing.

**Cause** After a split, the parent keeps the count of both sides. It survived, and its child was recreated from a replica that had missed some of those lines.

**Fix** The commit that gives a recreated partition its ID also leaves only the cancellation to each overlapping restore with an upload.

**Test** `control.TestRestoreOfARecreatedPartitionCannotBeActivated`, and the case of this name.

**Cost** The restore must be repeated even if the copy had every line, since no count tells.
