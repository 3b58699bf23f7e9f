# A snapshot could stall for ever, or be outdated on arrival

**Found by** a model-run reading of the code.

**Symptom.** Shown only in the package's tests. A recipient whose sender had gone silent accepted no other snapshot in that term. A snapshot that had
waited in the leader's queue could need another at once.

**Cause.** Only the sender had a timeout. The leader retained its log after the index at which Raft had asked for the snapshot, and gave up once that
was truncated, although the snapshot is taken later.

**Fix.** The recipient ends a transfer after a minute without a chunk. The leader retains the entries after the snapshot that it has taken.

**Test.** `changelog.TestRecipientEndsStalledSnapshot` and `TestLeaderRetainsEntriesAfterDelayedSnapshot`.

**Cost.** None.
