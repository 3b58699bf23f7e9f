# A node without the mount promoted a standby to an older backup

**Found by** an independent model-run test of open leads.

**Symptom** One of three nodes restarted without its mount. `restore activate` exited with 0 at backup 1.

**Cause** That node's `forbidden` was tried on no other replica, and the loader activated after any error.

**Fix** Other replicas are tried, and [no error opens a standby](../promotion.md). That alone would have let a controller without the mount write a schedule's backups to its local directory, so the first backup of a repository now checks all nodes, as `create` does.

**Test** `backup.TestCallAvoidsNodesWithoutTheRepository`.

**Cost** A standby whose controller lacks the mount reports that, and refuses its promotion.
