# The console advised a second build after a lost response

**Found by** an independent model-run test of the console in Chromium.

**Symptom** After "The outcome is unknown", a second "Start the build" said that the name exists, and to choose another.

**Cause** Each click had a new request ID, so the controller took it for another request.

**Fix** The dialog repeats a body with its first ID until that has an answer, so it gets the first outcome. A 409 ends the ID, since a lack of disk space must not be replayed.

**Test** `TestSearchAndComparisonShowWhatTheAPIAnswers`, step "repeated build".

**Cost** None.

**Rejected** Taking any 200 after a lost response for success. The name may have existed before the first click.
