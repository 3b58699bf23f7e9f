# After a repair on a standby, imports ignored that register

**Found by** an independent model-run test of leads from the code.

**Symptom** The primary's later revocation was `superseded`.

**Cause** The repair counts of two clusters were compared.

**Fix** Only lines inside the repair's [intervals](import_revives_newer_delete.md) are void. A repair records the narrowest interval that holds what it discarded, and a line whose own repair contains the same stuck version counts as repaired.

**Test** `TestHistoriesWithDifferentRepairsMergeByVersion`, `TestStandbyWithAWideRepairFollowsItsPrimary`.

**Cost** None beyond that of the intervals.
