# A continuously edited ticket of 7 MB was in no answer

**Found by** not recorded.

**Symptom** It was missing for 5, 7 and 17 s.

**Cause** No query indexes a text of over 2 MiB itself, and the ticket was edited as fast as a worker indexed it.

**Fix** The leader delays such an edit until the previous text has been searchable for a second. [The entry on hot documents](stale_queries_index_same_tickets.md) has a failed attempt.

**Test** The script, and `TestLargeTextIsSearchableForASecondBeforeAnotherReplacesIt`.

**Cost** The writer waits.
