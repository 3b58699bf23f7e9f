# The console showed refusals twice and without their field or line, and overflowed at 360 px

**Found by** an independent model-run test of the console in Chromium.

**Symptom** The API's refusal of `user:ann` appeared in both columns, and marked no field. A file's fourth line was `queries[1]`. A long generation name widened the results, and the banner of an outage covered half of the window.

**Cause** Only the page's own checks knew their fields. Badges and table headings did not wrap, and the header had no height limit.

**Fix** A 400 or 413 is shown beside the field of the member that its message starts with, and an index of a query becomes its line. Those texts wrap, and the header takes a quarter of the window at most.

**Test** `TestSearchAndComparisonShowWhatTheAPIAnswers`, steps "refused field", "refused line" and "narrow window".

**Cost** A long banner scrolls.
