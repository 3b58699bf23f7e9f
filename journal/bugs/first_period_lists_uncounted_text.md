# A period that starts before the year 0000 listed more matches than its count

**Found by** an independent model-run test of this round's fixes.

**Symptom** The week of `0000-01-01T00:00:00Z` had the count 1, and its range also listed the malformed `0000-00-25T23:30:61.5`.

**Cause** A start before the year 0000 was omitted, so the range had no lower bound. No period counts a text that precedes the first timestamp.

**Fix** Such a range starts at `0000-01-01T00:00:00Z`.

**Test** `listing.TestEachPeriodCountsTheMatchesOfItsRange`.

**Cost** None.
