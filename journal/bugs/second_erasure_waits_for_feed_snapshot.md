# A second erasure took 71 s while the feed was read from snapshots

**Found by** an independent model-run test of erasures.

**Symptom.** Of two organizations that were erased 12 s apart, the second stayed in the files for longer than a minute.

**Cause.** It waited for two scrubs. Each took 10 s for the sweep and 30 s for the feed's snapshot, which the reader replaced at once.

**Fix.** A scrub waits 15 s for a snapshot of the feed. A transfer still gets 30 s.

**Test.** `TestSnapshotBlocksScrubBeforeItsTransferIsInterrupted`. The case now takes 41 s.

**Cost.** A reader of the feed loses its snapshot 15 s earlier.
