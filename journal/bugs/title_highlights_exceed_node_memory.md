# Highlights of one long title took a node past 1 GiB

**Found by** an independent model-run test of other tests' leads.

**Symptom** Eight searches with `title_highlights` on a title of 8 MB took a node past 1 GiB, and none succeeded.

**Cause** The title was analyzed as a whole, without a reservation.

**Fix** It is analyzed and reserved like [a body for passages](one_passage_search_exceeds_node_memory.md).

**Test** `search.TestHighlightsOfALongTextStayWithinTheirReservation`.

**Cost** As for passages.
