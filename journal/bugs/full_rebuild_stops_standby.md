# A generation that was built in full stopped the standby

**Found by** an independent model-run test of backups.

**Symptom** The standby loaded nothing after the primary had built a generation with `full` because sharing exceeded a limit.

**Cause** The standby always shared indexes, and so met the same limit.

**Fix** It builds in full if sharing is refused.

**Test** The case `full_rebuild_stops_standby`, and `control.TestStandbyBuildsInFullWhatItCannotShare`.

**Cost** None.
