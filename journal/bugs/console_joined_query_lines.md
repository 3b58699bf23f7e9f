# The console joined the lines of a query

**Found by** an independent model-run test of the console in Chromium.

**Symptom** Opening a changed query with a line break ran another query.

**Cause** It was read back from an input element, which deletes line breaks.

**Fix** The link runs the original query, and the input shows spaces.

**Test** `console.TestConsoleShowsTrueState/sampled_query`.

**Cost** None.
