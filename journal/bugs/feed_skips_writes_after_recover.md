# Incremental backups omitted new writes after `recover`

**Found by** an independent model-run test of reports.

**Symptom.** After one write with a clock a day ahead and a later `recover`, an incremental export had none of 20 new revocations.

**Cause.** A partition's clock keeps a future time and then counts by one, so the recovered partition reused the positions of the entries that it had lost.

**Fix.** The feed names its history: the cluster and its latest recovery. An export's position always includes it, and so does `next` while it is in the future. Another history refuses such a position.

**Test.** `e2e.TestIncrementalExportContinuesOnlyItsOwnHistory` and `router.TestFeedRefusesPositionOfAnotherHistory`.

**Cost.** The first backup after a `recover` or a restore must be a full one.

**Failed attempts.** On paper: a gap in the recovered clocks is not enough, because the lost entries can hold a jump that the survivor never saw.
