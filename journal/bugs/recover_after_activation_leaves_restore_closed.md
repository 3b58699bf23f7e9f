# `recover` right after an activation left the restore closed

**Found by** a model-run test of the fixes to `recover`, and then reproduced on processes in 2 of 3 runs.

**Symptom** The restore was a standby again, although some of its partitions served. `restore activate` failed at the line count, and advised a cancellation.

**Cause** No surviving process had the cluster map with the activation, but some partitions had applied it. An open partition counts no lines.

**Fix** The recovery takes an open partition with registers as the proof of an activation. It ends that restore, and adopts the closed partitions like any others.
Unless the map has the request, it assumes that further uploads were lost with it.

**Test** `restore.TestOpenPartitionShowsAnActivationThatTheMapHasLost`, and the case of this name.

**Cost** In a recovered cluster, the end of a restore inspects the scopes of all running ones.
