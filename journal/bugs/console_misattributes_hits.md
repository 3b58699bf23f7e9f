# The console marked shared groups as "only here", and listed the similar documents of another generation

**Found by** an independent model-run test of the console in Chromium.

**Symptom** With "Group by", a group that both generations return through different documents was marked. "similar" in the candidate's column answered from the active generation.

**Cause** Hits were compared by ID. The API for similar documents takes no generation.

**Fix** Both searches ask for the attribute, and hits are compared by its value. Only a generation that the route uses has the button. During a rollout the page cannot know which one has the organization, so it shows no answer from the other.

**Test** `TestSearchAndComparisonShowWhatTheAPIAnswers`, steps "shared group" and "similar documents". An earlier test clicked the button in the wrong column and expected the other generation, and now uses the right one.

**Cost** The page equates arrays of one element, numbers, and timestamps of RFC 3339 with their other spellings. A group whose two documents write one instant in a rarer form, such as `2027-01-09 08:00 UTC`, can still be marked.
