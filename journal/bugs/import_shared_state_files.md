# Overlapping imports deleted each other's refused lines and checkpoints

**Found by** an independent model-run test of the clients.

**Symptom.** An import named a file of refused lines that another had removed.

**Cause.** Both derived the same paths from their input's name, without a lock.

**Fix.** An import locks both paths. Another adds its process ID to the defaults, or fails if it names the same paths or resumes.

**Test.** `TestOverlappingImportsKeepTheirOwnRefusedLines`.

**Cost.** A killed import leaves two empty lock files, which the next one removes.
