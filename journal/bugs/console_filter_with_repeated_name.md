# The console used only the last of a repeated name

**Found by** an independent model-run test of the console in Chromium.

**Symptom** The filter `{"status":"open","status":"closed"}` searched `closed`. The API refuses it.

**Cause** `JSON.parse` keeps the last member.

**Fix** Filters, range facets, schemes, synonyms and files of queries are scanned for a repeated name in one object.

**Test** `TestSearchAndComparisonShowWhatTheAPIAnswers`, steps "repeated name" and "refused line".

**Cost** None.
