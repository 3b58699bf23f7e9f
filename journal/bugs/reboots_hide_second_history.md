# Ten reboots hid a second history

**Found by** an independent model-run test of open leads.

**Symptom** Restored disks were rebooted ten times before a node of the original history returned. They kept serving a revoked document, and `cluster --check` passed.

**Cause** A membership kept 8 term jumps. All lay beyond the returning node's commit index, so it looked like a lagging replica.

**Fix** A membership keeps every jump. The state record of an append repeats only the last 8, and replay merges them. A compaction writes all, since it releases the record that had them. `ConflictsWith` searches the jumps by index: comparing all pairs was quadratic.

**Test** `TestAllTermJumpsSurviveAppendsCompactionAndRestart`. `TestHistoriesConflictExactlyIfNeitherIsPrefixOfOther` now has about 10 proofs in a log, instead of at most 3.

**Cost** About 20 bytes for each reboot of a voter in state replies, snapshots and membership changes, until a recovery. Jumps that an earlier release has dropped stay lost.
