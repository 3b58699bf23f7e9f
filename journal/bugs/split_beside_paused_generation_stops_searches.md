# A split beside a paused generation stopped searches

**Found by** an independent model-run test of this round's fixes.

**Symptom** The active g3 used the index of the paused g2 for `shop`. After a split of `acme`, searches of `shop` got 503 for 8 to 29 s.

**Cause** The first [fix of refused edits](paused_generation_refuses_edits.md) held the rounds of `acme`, so a shared index could have a backlog of any size. A split assumes a small one, and indexes it at the priority of edits. A restart indexed it too, and counted it as the lag of g3.

**Fix** No round is held. An index that any running generation uses stays current for all its organizations.

**Test** `replica.TestSharedIndexStaysCurrentForAPausedGenerationWithoutSharingItsLag`.

**Cost** A pause saves no work in a shared index.

A second find, that a restart indexed the held backlog, no longer reaches its trigger, since nothing is held. It is not counted as fixed: as in 5489277e, a pause does not stop a shared index.
