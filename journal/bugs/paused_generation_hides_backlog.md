# A restart reset the reported lag of a paused generation

**Found by** an independent model-run test of generations.

**Symptom** `lag_seconds` was 0.2 after a restart, although a write had waited for 10 s.

**Cause** A backlog's age is on the process's monotonic clock. It counted from the generation's opening, or from the replay of the record.

**Fix** The lag of a paused generation is the age of one timestamp: that of its first waiting change. Each replica writes it to a file once for each pause, outside apply.
Without the file, as on a new replica, it is that of the oldest text that the segments lack. No decision depends on the value.

**Failed attempt** At first only the oldest missing text counted. The store has just a document's last text, so a restart still lowered the lag if the oldest change was a delete or had been overwritten (`restart_lowers_paused_lag`).

**Option not taken** A field of the partition's replicated state would reach new replicas too, but every record's apply would have to maintain it.

**Test** `generation.TestPausedGenerationReportsAgeOfChangesFromBeforeRestart` and `TestRestartKeepsLagOfPausedGenerationWhoseOldestChangeIsNotStored`.

**Cost** The age compares the node's wall clock with the write's timestamp, so it includes their skew. Opening a paused generation without the file takes one more pass over the documents in memory, which was not measured.
