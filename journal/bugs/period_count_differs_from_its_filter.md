# A period's range listed more matches than its count

**Found by** an independent model-run test of public bug reports.

**Symptom** `2026-03-05T10:00:00+01:00[Europe/Berlin]` was not counted, but the period's filter found it.

**Cause** Periods counted only valid timestamps, while a range compares every string that starts with a year.

**Fix** Such a string counts with the last second that the filter orders before it, found by a binary search. That includes `2026-02-30`. A stricter filter would have lost hits.

**Test** `listing.TestEachPeriodCountsTheMatchesOfItsRange`.

**Cost** A facet with an interval reads each string that is no timestamp. It acts from cluster version 2.
