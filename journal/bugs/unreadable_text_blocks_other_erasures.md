# One unreadable text stopped all erasures on its nodes

**Found by** an independent model-run test of the fixes for damaged texts.

**Symptom** One text was damaged on all three replicas. The text of another, erased organization was still in the files after 90 s.

**Cause** A scrub copies the live texts out of each file with garbage, and failed at the unreadable one. The collector failed in the same way, so it also freed no other file.

**Fix** A collection keeps only the file with that text. The scrub then overwrites the remaining garbage in place, as it does on a full disk.
The damaged bytes stay where they are, since a peer with an intact copy may only be down.

**Test** `TestUnreadableTextBlocksNeitherCollectionOfOtherFilesNorScrub`, and the case of this name.

**Cost** That file keeps its size until the document is edited, deleted or repaired. While it is due, a collection is repeated every 10 s, as before.

**What it exposed** The scrub now truncates the log, so a node that was stopped meanwhile needs a snapshot, and no snapshot can be sent while that text is unreadable (`unreadable_text_keeps_replica_lagging`, open).
Any other truncation did that before. An edit or a delete of the document ends it, so the error in the log now names the document.
Sending a marker in place of the text was not built. The recipient may hold the only intact copy, and a fetch that only timed out would then destroy it.
