# A late follower omitted a large ticket, and reported little lag

**Found by** the model that fixed [hot documents](stale_queries_index_same_tickets.md), by reading. Reproduced in a Go test only.

**Symptom** A ticket above 2 MiB is edited continuously. A follower that indexes over a second later than its leader finishes each text only after the next has replaced it, so none of its answers has the ticket.

**Cause** A router asks another replica if an answer lags by over 4 s. The lag was the age of the oldest unindexed change, and each round reset it, although its text was never searchable.

**Fix** While successive rounds each end with a superseded large text, the lag of an answer counts from the first of them. The lag that refuses edits is unchanged.

**Test** `TestLagCountsFromTheFirstLargeTextThatNoSearchHasFound`.

**Cost** That organization's searches ask a second replica meanwhile.

**Not a bug** The same report had one small ticket that stale answers omitted for 10.4 s. In that run, a quarter to half of the edits got 429, and eight later runs did not repeat it.
The bound of 5 s excludes overload, and every such answer said `stale`. Its cause remains unknown, and no new run was made. Those tickets had 30 KB, so it is not [that of texts with many terms](hot_ticket_under_2_mib_is_never_found.md).
