# A date of the year 9999 meant only its midnight

**Found by** an independent model-run test of public bug reports.

**Symptom** `due<=9999-12-31` omitted a document that is due on that day.

**Cause** The day after the last one has a year of five digits, so the whole year was excluded from the rule for days.

**Fix** The bound after the last day is `9999-12-32`, which is bytewise above every timestamp.

**Test** `search.TestConditionsAcceptTheirDocuments`.

**Cost** It acts from cluster version 2.
