# A late minority lost its 10 s because of earlier lateness

**Found by** a model's reading of the code.

**Symptom.** A gate skipped a briefly late node at once if it had also been late in the previous gate, however long ago. A resumed build became ready
without waiting for its slowest replica.

**Cause.** Neither start time was ever reset.

**Fix.** A series of late gates ends after a minute without a gate. A pause or a drop deletes the time at which a majority had caught up.

**Test.** `TestLatenessInAnOldGateDoesNotExcuseAMinority` and `TestPauseRestartsTheTimeoutOfALateMinority`.

**Cost.** With a late node, a cutover must be repeated within a minute to pass.
