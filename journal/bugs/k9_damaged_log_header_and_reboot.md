# One damaged segment header and a reboot of all nodes stopped the cluster

**Found by** a model-run review of [the fix for torn tails](k9_corrupt_log_and_reboot.md).

**Symptom.** One bit flipped in the header of one node's log. After a reboot, the two intact replicas waited for that identity until `recover`.

**Cause.** `Salvage` gave up at an invalid header, although every record was intact.

**Fix.** It reverses the first record's header checksum to get the salt, and takes the other fields from the directory. A wrong salt makes all later records invalid, which is a gap.

**Test.** `changelog.TestSalvagedLogAnswersProofUnlessAWriteMayBeLost` and `TestLogWithoutHeaderAndRecordsIsNotSalvaged`.

**Cost.** None. [Damage that covers all incarnation records](k9_damaged_first_sector_and_reboot.md), or a read error, still needs `recover` after such a reboot. For a log whose end is unreadable (`k9_unreadable_log_end_and_reboot`), no fix
is possible: it may have held a write whose other copy was on a disk that was restored across the reboot, and the two readable disks are the same in both cases.
