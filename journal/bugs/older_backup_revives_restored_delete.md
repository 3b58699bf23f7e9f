# An older backup revived a delete that came from another cluster's backup

**Found by** an independent model-run test of backups.

**Symptom** Version 8 with a repair count replaced version 9 without one, for good.

**Cause** Replayed writes were ordered by count before version, as if all backups had one history.

**Fix** Outside a repair's [intervals](import_revives_newer_delete.md), writes compete by version. Inside, a write of another history cannot be told from the mistake: it is void, and reported as `lost_version` if its position is later than the repair's.

**Test** `TestHistoriesWithDifferentRepairsMergeByVersion`, `TestLaterWriteOfAnotherHistoryInsideAnIntervalIsReported`.

**Cost** None beyond that of the intervals.
