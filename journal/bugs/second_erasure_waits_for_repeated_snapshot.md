# A second erasure waited for a repeated snapshot

**Found by** the model that fixed [the first interruption](erasure_waits_for_unrelated_snapshot.md).

**Symptom.** While a node repeated a transfer at 1 MiB/s, the text of a further erasure stayed past the documented bound.

**Cause.** A scrub spared a repeated transfer without a limit, so that frequent erasures could not starve a replacement.

**Fix.** Every scrub interrupts a transfer after 30 s. During that wait a repetition ignores `--snapshot-mib-per-second`, so it usually ends instead.

**Test.** `TestScrubInterruptsEveryOverdueSnapshotAndMakesRepetitionsUrgent` and `TestOnlyAnUrgentSnapshotIsExemptFromTheRateLimit`.

**Cost.** The rate limit can be exceeded for 30 s for each scrub. Scrubs are one second apart for each 2 MiB of the sender's texts, so a link or disk
that cannot take the partition in that time plus 30 s gets its replica only once erasures and removals of replicas pause on the sender.

**Failed attempts.** Spooling the rest of the snapshot to a file was rejected on paper. The spool would hold the erased data of its own partition,
and the scrub's purge of the log would make the snapshot obsolete anyway.
