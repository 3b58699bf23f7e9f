# A restart used up the disk reserve

**Found by** an independent model-run test of full disks.

**Symptom.** Nodes with 28 MiB of recent text and 20 MiB free had none after a restart, and revocations failed.

**Cause.** The replay of the log appends every text since the last flush again. The first copies stayed until a collection, which needs space itself.

**Fix.** With under twice the reserve free, the store truncates each text file after its last referenced record when it opens, and deletes the files without one.
That covers crashes too, which a flush at shutdown would not.

**Test.** `TestReplayOnLowDiskTakesNoFurtherSpace`. `TestOpenMakesTheLoadedManifestDurable` checks what the truncation assumes of Pebble.

**Cost.** Such a start scans the text table once.
