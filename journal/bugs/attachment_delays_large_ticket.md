# A ticket with many terms waited for an attachment, but its acknowledgment did not

**Found by** an independent model-run check of [the fix for small edits](attachment_delays_other_tickets.md).

**Symptom** A log of 1.9 MB that was put behind 8 MB of Base64 was in no answer for 9 s after its acknowledgment.

**Cause** No query can index such a text, so it waits for the next round. Its acknowledgment waited only a second, since it is under 2 MiB.

**Fix** While a round waits for a large text, the acknowledgment of that organization's texts of over 128 KiB waits for their indexing too, for up to 6.5 s. Refusing them was rejected, since queries can index most.

**Test** The case of this name. `TestQueryIndexesOtherEditsOnlyWhileTheRoundWaitsForALargeText` covers the state that the wait depends on.

**Cost** Those puts take longer. If both texts together take over 11 s to index, the bound is still missed, as for one such text.
