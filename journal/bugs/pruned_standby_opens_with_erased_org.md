# A standby whose backup was pruned opened with an erased organization

**Found by** an independent model-run test of the fixes for backups.

**Symptom** The advised command failed on the pruned manifest, and `restore activate` then served the organization, with a warning.

**Cause** The loader read the manifest before it installed later erasures. One damaged record also hid the intact ones.

**Fix** The activation of the loaded backup needs no manifest, and installs every record that it can read.

**Test** `e2e.TestErasuresReachLoadedRestoresAndLaterBackups`.

**Cost** None.
