# Pages of the feed were not in position order

**Found by** an independent model-run check of a record.

**Symptom** Under eight writers, a reader that continued from its last change's position lost about 200 of 2,000 revocations, and about 800 changes came twice.

**Cause** [The cut](feed_readers_starve_export.md) that keeps a caught-up reader from granting access that never existed ended a page with a tail: changes that another partition can still precede.

**Fix** A page has a partition's tail only if it needs it. The changes up to `next` are a state that the partition had, unless one of those written during the request was superseded, altered
or completed by a later one: a second write to a document or membership, a repair, an erasure, or the rest of a record that holds a membership. A replica reports the timestamp of the last such change.
A split organization's partitions also keep their tails if the page has any of its memberships.

A line of the tail, or of a snapshot beyond its closed timestamp, gets a provisional position: the page's complete position, followed by its own. That sorts before every change that is still to come,
and as `after` it means the complete position. Bulk reads the second half. Export writes only that, so the backup format is unchanged.

**Test** `router.TestFeedResumesFromAnyPosition`, `router.TestFeedDeliversIndependentWritesOnce` and `replica.TestFeedReportsChangesThatDependOnLaterOnes`. In the original case, nothing is lost or repeated.

**Cost** A change in a tail comes twice, at two positions.

**Failed attempts** The design of 0230392 held membership writes, and exports failed on slow links. On paper: closing and pinning every partition at one future timestamp drives the clocks ahead,
and that timestamp is no instant if they differ. A position that lists each partition's progress would end the repetition, but grows with the partitions.
