# One slow text hid the other edits of its organization

**Found by** an independent model-run test of the core.

**Symptom** While 8 MB of Base64 was indexed, an edit of 20 bytes in the same organization was in no answer for 7.7 s.

**Cause** An organization has one round at a time. A query indexed only [hot documents](stale_queries_index_same_tickets.md) ahead of it.

**Fix** While the round waits for a large text, a query indexes every other changed document too. The first search then found the edit (one run).
A second concurrent round was rejected: watermarks and exact views assume one.

**Test** `TestQueryIndexesOtherEditsOnlyWhileTheRoundWaitsForALargeText`, and the case of this name.

**Cost** If an import includes such a text, that organization's queries repeat some of its indexing, for at most 250 ms a pass. Its answers stay `stale`, and from a lag of 4 s its edits get 429, as before.
