# Erased data stayed on a disk with almost no free space

**Found by** the model that fixed [erasure on full nodes](full_node_never_gets_erasure.md).

**Symptom.** After another program had filled a node's disk, the node kept an erased organization until it had space. Under 96 MiB could be too little.

**Cause.** Every step of a removal first wrote something: a record in the log, or a copy of a text file, a segment file or all tables.

**Fix.** A node preallocates a ballast of the size of its tables, from 8 to 256 MiB, and frees it for an erasure. Without space for a copy, garbage
in text files is overwritten in place, and a segment file is unlinked while it stays mapped. Tables are compacted in spans.

**Test.** `TestBallastIsFreedOnlyForAnErasureOnAFullDisk`, `TestScrubWithoutSpaceForCopiesOverwritesOnlyUnreferencedTexts`,
`TestErasedOrgLeavesTheFilesOfADiskWithoutFreeSpace` and `TestScrubRewritesTablesThatExceedTheFreeSpace`.

**Cost.** The ballast's space. A restart indexes the documents of an unlinked segment file again. The log and the tables still need some space, so the
erasure waits if another program also takes what the ballast frees, or if one compaction needs more than that.

**Failed attempts.** A fixed ballast of 8 MiB was enough for a small store. With 40 MB of attributes, the disk was at once full again while Pebble
repeated a failing write. Tables therefore also leave the last 2 MiB to the log.
