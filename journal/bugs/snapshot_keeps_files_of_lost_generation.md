# A replica kept the files of a generation that a restore had lost

**Found by** a model's reading of the code. It was reproduced in a package test, not with separate processes.

**Symptom** A replica learned the configuration of restored control disks from a snapshot. The segments of a generation that those disks had lost stayed, where no erasure reaches them.

**Cause** A load spares the IDs above `LastGenerationId`, since after a crash the log creates them again. That does not hold after a snapshot.

**Fix** The restore of a snapshot deletes those directories.

**Test** `replica.TestFilesOfGenerationFromLostHistoryAreDeleted`.

**Cost** One directory listing for each snapshot.

**What remains** By reading: if a record drops such a generation, and the node crashes after a flush but before the deletion, the files stay until a start or drop that follows the next generation or `recover`.
