# Exported synonyms lacked their `repair_state`

**Found by** an independent model-run test of recorded histories.

**Symptom** The last line of repaired synonyms had no `repair_state`, although a later line replaces an earlier one.

**Cause** The repair and the sets have separate positions, and only the line of the first had the repair.

**Fix** Both lines have the whole row. `restore` still merges the lines of existing files.

**Test** `e2e.TestRestoredRegistersWithoutValuesReachTheFeedAndExports`.

**Cost** None.
