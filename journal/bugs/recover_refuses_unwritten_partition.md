# `recover` refused a survivor that had not applied its first record

**Found by** an independent model-run test of open leads.

**Symptom** A node lost power before a partition's first write. The partition split, and the other nodes were lost. `recover` said that no replica of the child survived.

**Cause** The log had the first record, but not its commit. So the replica had no state, and reported no range.

**Fix** An uninitialized replica reports the range of the first record in its log, which the recovery then commits.

**Test** `TestRecoveryContinuesFromReplicaThatHasNotAppliedItsFirstRecord`. `TestOldDiskKeepsNoRemovedPartition` no longer writes an entry to avoid this.

**Cost** None. A survivor whose log lacks that record still has no range.
