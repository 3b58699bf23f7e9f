# A restart resets the reported lag of a paused generation

**Found by** an independent model-run test of generations.

**Symptom** `lag_seconds` was 0.2 after a restart, although a write had waited for 10 s.

**Cause** A backlog's age is on the process's monotonic clock, and an unscanned one counts from the generation's opening.

**Fix** None, and none was tried. The files do not record the time of the oldest change that they lack.

**Test** The expected failure `paused_generation_hides_backlog`.
