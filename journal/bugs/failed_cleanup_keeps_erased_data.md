# Unused segment files and discarded identities stayed after a failed deletion

**Found by** a model's search for other instances of `failed_unlink_keeps_erased_text`.

**Symptom.** If writing a segment file and removing it both failed, the file stayed until a restart, with the terms of organizations that were erased later.
So did a damaged file that a start could not remove, and the `discarded` directory after one failure to list or delete it.

**Cause.** Each deletion had one attempt, and an erasure visits only attached files.

**Fix.** A generation remembers such paths and retries them in its sweeps, every 10 s. An open generation reuses no file number, and `Close` waits for its sweep.
A member retries `discarded` every 5 s, and ends before its own identity can be moved there.

**Test.** `generation.TestFailedRemovalOfUnusedSegmentFileIsRetried` and `node.TestFailedDeletionOfDiscardedDataIsRetried`.

**Cost.** A deletion that keeps failing logs a warning at each retry.

**Other deletions,** by their code: `deleteFiles` and `shrinkFiles` keep the file in the set for the next sweep. `Destroy`, `forkState`, `DeletePartitions` and
`restoreSnapshotFile` end the member with their error, and the next start repeats the deletion.
