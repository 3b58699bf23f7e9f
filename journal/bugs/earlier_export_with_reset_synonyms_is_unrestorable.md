# An earlier export with synonyms under repair could not be restored

**Found by** an independent model-run test of operations.

**Symptom** `restore` refused the op `reset_synonyms`.

**Cause** The parser converted only the other three resets.

**Fix** It becomes repaired synonyms without a value, which the format now allows as it does for other registers.

**Test** `backup.TestFeedLineResetsSynonyms` and `e2e.TestRestoredRegistersWithoutValuesReachTheFeedAndExports`.

**Cost** As for content, such a file does not say that the repair was unfinished, so the register is restored open.
