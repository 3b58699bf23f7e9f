# Two volumes that return together stop their partitions

**Found by** a model-run review of [the fix for returned disks](returned_disks_leave_one_voter.md).

**Symptom** Two nodes start without their volumes in turn, and then restart with them together. Their partitions accept no write.

**Cause** The volumes hide the directories of both successors, which is the loss of two disks.

**Fix** Open: no fix is possible. [The successors may have acknowledged a write alone](volumes_return_after_replacement.md).

**Test** The script, an expected failure. Its control restarts them one at a time.
