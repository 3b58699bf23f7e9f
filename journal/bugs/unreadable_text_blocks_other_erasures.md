# One unreadable text stopped all erasures on its nodes

**Found by** an independent model-run test of the fixes for damaged texts.

**Symptom** One text was damaged on all three replicas. The text of another, erased organization was still in the files after 90 s.

**Cause** A scrub copies the live texts out of each file with garbage, and failed at the unreadable one. The collector failed in the same way, so it also freed no other file.

**Fix** A collection keeps only the file with that text. The scrub then overwrites the remaining garbage in place, as it does on a full disk.
The damaged bytes stay where they are, since a peer with an intact copy may only be down.

**Test** `TestUnreadableTextBlocksNeitherCollectionOfOtherFilesNorScrub`, and the case of this name.

**Cost** That file keeps its size until the document is edited, deleted or repaired. While it is due, a collection is repeated every 10 s, as before.

**What it exposed** The scrub now truncates the log, so a node that was stopped meanwhile needs a snapshot, [which that text blocked](unreadable_text_keeps_replica_lagging.md).
