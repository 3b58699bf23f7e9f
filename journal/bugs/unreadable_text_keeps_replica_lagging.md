# One text that was damaged everywhere kept a replica from catching up

**Found by** the model-run test of [the scrub around an unreadable text](unreadable_text_blocks_other_erasures.md).

**Symptom** A node that needed a snapshot stayed behind. With one more node down, the partition refused revocations.

**Cause** A snapshot failed at the first text that no voter supplied.

**Fix** A peer answers `not_found` if its copy is missing or fails its checksum. If every voter and learner has answered so, the snapshot has an empty frame for the text, and the recipient stores a record with a wrong checksum.
Every reader already handles that. A voter whose address a new replica has taken is not asked. This needs cluster version 2, since 5489277e would store the empty frame as an intact text.

**Rejected** Omitting the text after any failed fetch. The recipient may hold the only intact copy, or a slow voter that the new replica is about to replace. A new type of value in the text table would need an exception in the collector, the hints and the workers.

**Test** The script, `unreadable_text_keeps_new_replica_empty`, `store.TestSnapshotOmitsOnlyATextWithoutAnIntactCopy` and `replica.TestTextHasNoIntactCopyOnlyIfEveryHolderSaysSo`.

**Limits** While a replica that may have the text is down or has read errors, the snapshot still waits. In a small partition, the new replica [could not index that document](unreadable_text_stops_searches_after_replacements.md).

**Cost** A fetch also asks the partition's learners.
