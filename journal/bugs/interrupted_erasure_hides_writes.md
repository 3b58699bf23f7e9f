# An interrupted erasure hid acknowledged writes from the feed

**Found by** an independent model-run review, by reading.

**Symptom** After only the second partition of an organization had erased it, the feed caught up with 9 of 20 revocations and no `erase_org`. A copy would keep the other documents readable until someone repeated the erasure.

**Cause** Each partition omits an erased organization's changes at once, but only the home partition, which erases last, has the `erase_org`.

**Fix** A partition reports such an erasure to the feed's reader. The router completes it if the home partition lacks it, and reads that partition again before the page is caught up.
A position for every partition's erasure would have changed the store's format, and put several `erase_org` lines in the feed.

**Test** `e2e.TestFeedCompletesInterruptedErasure`.

**Cost** One more call for a page that starts before such an erasure. If a reader of the feed overtakes a running erasure, its result is `duplicate`.
