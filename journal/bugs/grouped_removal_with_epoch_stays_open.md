# A removal with the current epoch closed nothing

**Found by** an independent model-run test of [the grouping](../grouped-memberships.md).

**Symptom** After a repair, a correct removal had the mistake's version and named the epoch. The member read the puts behind it. A withheld line had the same defect (`withheld_removal_with_epoch_stays_open`).

**Cause** A closure ignored the epoch, and took the line for the repeated mistake.

**Fix** A write that names the epoch closes its register. The grouping is removed.

**Test** `TestWithheldRevocationWithTheCurrentEpochClosesItsRegister`.

**Cost** None. Record format 4 keeps its results.
