# The transfer of a snapshot delayed an erasure beyond its bound

**Found by** an independent model-run test of other tests' leads.

**Symptom** While a snapshot crossed a slow link, the text of the second of two erased organizations stayed for 74 s.

**Cause** An erasure that arrives during a scrub needs a second one, and each waited 10 s for its sweep and 30 s for the transfer.

**Fix** Snapshots are interrupted 36 s after the scrub's request became due, but get at least 4 s. That alone left a repeated transfer much less time, since each scrub was overdue at the end of the previous one. So a scrub now waits for running transfers before it starts, and covers the erasures that arrive meanwhile. The interruption also cancels the stream, which a paused recipient would hold for 60 s.

**Test** `TestScrubsOfTwoErasuresShareOneSnapshotTimeout`, `TestRepeatedTransferGetsMostOfTheTimeoutBesideFrequentErasures`, `TestInterruptedSnapshotEndsItsStream`.

**Cost** Under frequent erasures a transfer has about 32 s instead of 40. [A longer one still never ends](../interrupted-transfers.md).
