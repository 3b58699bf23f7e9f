# A restore dropped a line with `original_position`

**Found by** an independent model-run test of [the fix for copies](copy_spreads_unnamed_mistake.md), which caused it.

**Symptom** A standby's write at 4,000 survived an imported repair of 5,000. Importing its backup into an empty cluster exited with 5 and left the register empty, which lifted a denial.

**Cause** Two rules doubt a write that a repair may omit. Only one had the exemption for a register without a value from after the repair.

**Fix** Both have it.

**Test** `TestRestoreKeepsASurvivorNearTheStuckVersion`, and [`TestEveryExportRestoresItsSource`](import_refuses_own_past_writes.md).

**Cost** None.
