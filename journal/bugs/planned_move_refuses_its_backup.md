# The runbook of a planned move was refused

**Found by** an independent model-run test of the operator's tools, in the fix for [promotions](../promotion.md).

**Symptom** With the schedule still running, the standby had passed the named backup. The refusal advised a cancellation, which deletes its data.

**Cause** The new runbook stopped the schedule only after the promotion.

**Fix** It stops the schedule first, and the refusal names the loaded backup. Opening with that one unasked would be wrong for an operator who wants a state from before a mistake.

**Test** `restore.TestRefusalOfAnEarlierBackupNamesTheLoadedOne`.

**Cost** None.
