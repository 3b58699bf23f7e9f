# A continually edited ticket of 1.9 MB was in no answer

**Found by** an independent model-run test of the core.

**Symptom** Two writers edited a ticket with 145,000 distinct identifiers. One of 51 answers had it, and the longest delay was 19.9 s. With 5489277e it was 6.4 s.

**Cause** A query indexes [hot documents](stale_queries_index_same_tickets.md) of up to 2 MiB itself, and the leader paces the edits of larger ones.
Since [analysis in sections](../analysis-sections.md), a shorter text with many terms also needs a worker, so neither rule covered it.

**Fix** A replica remembers each document whose last attempt in its own process met too many terms, or took over 250 ms, half of the time that a query waits. From 128 KiB on, that document counts as large. The longest delay fell to 0.5 s, and at 1.4 MB from 9.0 to 0.5 s (one run each).

**Test** `TestShorterTextWithTooManyTermsForAQueryIsPacedLikeALargeOne`, `TestDocumentIsLargeWhileItsAnalysisOutlastsAQuery`, and the case of this name.

**Cost** With two writers, 7 of 23 edits got 429. Pacing every hot text of 128 KiB would need no memory, but would also refuse the edits of ordinary ones.

**Limit** A leader learns of such a document from a small round or a query. If it has neither, pacing starts once a follower [has lagged for 4 s](late_follower_omits_large_ticket.md), and the router asks the leader. That was not run.
