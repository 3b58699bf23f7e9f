# A restart reset the reported lag of a paused generation

**Found by** an independent model-run test of generations.

**Symptom** `lag_seconds` was 0.2 after a restart, although a write had waited for 10 s.

**Cause** A backlog's age is on the process's monotonic clock. It counted from the generation's opening, or from the replay of the record.

**Fix** A paused generation also reports the age of the oldest text that its files lack, or else of the first change that the log replays during the pause. No decision depends on that value.
The store has only a document's last text, so a restart can still lower the lag if the oldest waiting change was overwritten or was a delete.
The expected failure `restart_lowers_paused_lag` shows that. A fix needs a new persistent record, which a value that no decision depends on does not justify.

**Test** `generation.TestPausedGenerationReportsAgeOfChangesFromBeforeRestart`.

**Cost** Opening or splitting a paused generation takes one more pass over the partition's documents in memory. That was not measured.
