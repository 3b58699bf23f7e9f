# Erased text stayed on a filesystem without a free inode

**Found by** an independent model-run test of storage.

**Symptom** Another program had used all inodes. The flush failed ten times a second, the text stayed, and `cluster --check` passed.

**Cause** The levels and the ballast counted only bytes, and every step of a scrub creates a file.

**Fix** With fewer than 512 free inodes, each counts as 1 MiB of free space, so the levels of a full disk apply. The erasure ballast includes 64 empty files. An exceeded quota is still invisible to both.

**Test** `TestFewFreeInodesCountAsLittleSpace`, `TestBallastIsFreedOnlyForAnErasureOnAFullDisk`, and the case of this name.

**Cost** One more `statfs` for each measurement.
