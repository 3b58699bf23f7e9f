# Two volumes that return together after their replicas were rebuilt stop a partition

**Found by** a model-run review of [the fix for returned disks](returned_disks_leave_one_voter.md). This is a limit, not a defect.

**Symptom.** Two nodes start without their volumes, 8 s apart, and their empty successors become voters in turn. Both then restart with their volumes at once. The partitions that they share stop.
If both had started within 0.5 s, no successor became a voter of those, and the volumes served again at once (four runs).

**Cause.** A successor votes only once it has the group's state, and then acknowledges writes. Mounting the volumes hides both successors' directories, which is the loss of two disks.

**Why it stays.** The two successors may have acknowledged a write alone, so the third voter must not continue. Nor can it refuse them: a start without a volume equals the replacement of a failed disk.

**Remedy.** Start both without their volumes again, and then mount one at a time. In one run, that restored all partitions without `recover`.
