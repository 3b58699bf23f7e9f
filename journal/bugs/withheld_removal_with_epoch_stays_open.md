# A withheld removal with the current epoch closed nothing

**Found by** an independent model-run test of the fixes to writes.

**Symptom** It had the version of a repaired mistake, and the removed member read the put behind it.

**Cause** A closure ignored the epoch.

**Fix** [A write that names the epoch closes its register](grouped_removal_with_epoch_stays_open.md).

**Test** `TestWithheldRevocationWithTheCurrentEpochClosesItsRegister`.

**Cost** See the linked entry.
