# A paused generation refused edits through a shared index

**Found by** an independent model-run test of generations.

**Symptom** With g2 paused, and g3 using its index for one organization, a slow document of another organization got its puts 429 and failed g3's gate.

**Cause** A shared index was ready and running as a whole if any of its generations was, and a generation's backlog was that of its whole indexes.

**Fix** An index has a ready scope. Rounds of organizations outside it have the priority of a build and refuse no edit. A generation's backlog covers only its own organizations. The scan after a start still covers the whole index, since it has one status. The first fix also held the rounds that only paused generations needed, which caused [a regression](split_beside_paused_generation_stops_searches.md).

**Test** `replica.TestSharedIndexStaysCurrentForAPausedGenerationWithoutSharingItsLag`.

**Cost** One lookup in a scope for each round.
