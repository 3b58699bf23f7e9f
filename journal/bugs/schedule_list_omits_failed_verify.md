# `backup schedule` omitted a failed `verify`

**Found by** the model-run test of the operator's tools.

**Symptom** A `verify` that found damage raised `GenswitchBackupFailing`. The runbook says that `backup schedule` prints the reason, but it printed no failure.

**Cause** The metric has five steps, and the list read four.

**Fix** The list has the failure of `verify` if no other step has one.

**Test** `schedule_list_omits_failed_verify`.

**Cost** Like the alert, it stays until a `verify` succeeds or the controller changes. A repository without a schedule has no row, so only the log has its reason.
