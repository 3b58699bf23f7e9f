# A paused generation refused edits through a shared index

**Found by** an independent model-run test of generations.

**Symptom** With g2 paused, and g3 using its index for one organization, a slow document of another organization got its puts 429 and failed g3's gate.

**Cause** A shared index was ready and running as a whole if any of its generations was, and a generation's backlog was that of its whole indexes.

**Fix** An index has a ready scope and a running scope. Rounds of organizations outside the running scope are held, and those outside the ready scope have the priority of a build and refuse no edit. A generation's backlog covers only its own organizations. The scan after a start still covers the whole index, since it has one status.

**Test** `replica.TestPauseHoldsTheOrgsThatOnlyThePausedGenerationNeeds`.

**Cost** One lookup in a scope for each round.
