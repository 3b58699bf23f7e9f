# Restored disks gave a new generation the ID of a lost one

**Found by** a model-run reading of [the previous fix](recover_mixes_generations_of_two_histories.md), then reproduced on processes. 954f6d7 has the bug too.

**Symptom** Only the control group's disks were restored. A generation and ten tokens were created before the other nodes returned. After its cutover, that generation missed hits in 29 of 40 organizations.
If the tokens were also revoked, the cluster did not even ask for `recover`.

**Cause** IDs came from a counter on the restored disks, and replicas kept the lost generation's index under the same ID. The restored map had overtaken the lost one, so `recover` had none to compare with.

**Fix** A new generation's ID is at least the Unix time in milliseconds, as it already was after a recovery. If the last ID is ahead of the clock, as after repeated recoveries,
the increment is the time modulo 65,536, so two histories choose the same ID once in 65,536 such cases. This replaces the previous fix.

A replica now also deletes the files of a lost generation whose ID exceeds the configuration's last one.

**Test** `control.TestRestoredConfigurationRepeatsNoGenerationID` and `replica.TestFilesOfGenerationFromLostHistoryAreDeleted`.

**Cost** IDs have 13 digits.

**Rejected designs** A replica could rebuild a generation whose scheme changes. But it also receives configurations in snapshots, and copies segments by ID from peers that may not have applied the change.
