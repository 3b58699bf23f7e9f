# The console marked shared groups as "only here", and listed the similar documents of another generation

**Found by** an independent model-run test of the console in Chromium.

**Symptom** With "Group by", a group that both generations return through different documents was marked. "similar" in the candidate's column answered from the active generation.

**Cause** Hits were compared by ID. The API for similar documents takes no generation.

**Fix** Both searches ask for the attribute, and hits are compared by its value. Only a generation that the route uses has the button. During a rollout the page cannot know which one has the organization, so it shows no answer from the other.

**Test** `TestSearchAndComparisonShowWhatTheAPIAnswers`, steps "shared group" and "similar documents". An earlier test clicked the button in the wrong column and expected the other generation, and now uses the right one.

**Cost** The page repeats the API's rules for equal arrays, numbers and timestamps. At first it knew only RFC 3339, and an independent model-run test showed a group of `2027-01-09` and `2027-01-09T00:00:00Z` still marked.
