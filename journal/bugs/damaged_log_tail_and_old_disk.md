# Damage to the end of one log, beside one old disk, lost a write silently

**Found by** a model-run review of [the fix for torn tails in corrupt logs](k9_corrupt_log_and_reboot.md), which caused one of its two forms.

**Symptom.** A and B acknowledged a revocation while C was down. Damage destroyed the end of A's log, B got an earlier disk, and both rebooted. The revoked
document was served. If A's log had other damage too, 6ac343d had answered 503. If it had none, 6ac343d leaked as well.

**Cause.** Both `Open` and `Salvage` took the damage for a write that a power loss had interrupted. Only the volatile mark knew better.

**Fix.** `Salvage` again distrusts a damaged tail, unless it holds only zeros and a part of one record. `Open` cannot: a power loss may leave any bytes after the last sync, on
all nodes at once. So the mark's committed entries are now copied to a file beside the log. Every unproven replica and every salvaged log reports its entry, and the group waits
for `recover` if no voter has it. A committed entry that no voter has is lost, so this stops no intact group.

**Test.** `changelog.TestSalvagedLogAnswersProofUnlessAWriteMayBeLost` and `TestCommitFileExposesDamagedTailBesideOldDisk`.

**Cost.** At most 200 unsynced writes a second, of 32 bytes for each group; not measured. A corrupt log with any other tail again needs `recover` after a reboot, even if no disk is old: the file may be outdated, so it cannot show that nothing is lost.

**What remains.** If the commit had not reached A's disk, as after a power loss before the kernel's writeback, the write is still lost. Compare a run in which A and B lose
power while they write that entry, A's unsynced sectors get the same bytes, and B's get none. No client has an acknowledgement, every disk is equal, and the group must heal by itself.
Only a second synced copy before each acknowledgement would separate the two. That doubles the syncs of every write, and damage to both copies restores the equality.
