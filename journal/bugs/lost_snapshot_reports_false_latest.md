# A page with a lost snapshot reported its start as the end of the feed

**Found by** an independent model-run test of the change feed.

**Symptom.** After an erasure ended a snapshot, the next page was empty, with `latest` equal to `next` and before 90 acknowledged changes.

**Cause.** `mergeSnapshot` discarded the error before any read had set `horizon`, from which `latest` is computed.

**Fix.** Such a page starts again from the present state, like a page without a snapshot.

**Test.** `TestPageWithLostSnapshotReportsTheEndOfTheFeed`.

**Cost.** What the page had read from its snapshot is read again. If the partition is unavailable, the page fails instead of ending early.
