# Erased data stayed for as long as a node sent any snapshot

**Found by** an independent model-run test of erasure.

**Symptom.** During a transfer of another partition at 1 MiB/s, the sender kept an erased text past the documented bound.

**Cause.** A snapshot pins all text files and Pebble's deleted keys, and the scrub waited for it without a limit. The purge of the log refused while
any snapshot was being received.

**Fix.** After 30 s the scrub interrupts the transfer, and Raft starts it again. So does [every later scrub](second_erasure_waits_for_repeated_snapshot.md).
The purge no longer looks at incoming
snapshots: their files are deleted anyway, and a restored erasure is purged again.

**Test.** `TestScrubInterruptsEveryOverdueSnapshotAndMakesRepetitionsUrgent`. `TestPurgeRemovesAppliedEntriesFromAllFiles` had retried every error because of the
refusal, and now retries none.

**Cost.** A transfer can take twice as long.

**Failed attempts.** Following relocated texts was rejected on paper: it releases the text files, but not the registers in Pebble's snapshot.
