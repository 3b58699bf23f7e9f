# A resumed increment crashed every controller

**Found by** an independent model-run test of backups.

**Symptom** After a failed increment and damage to the latest manifest, each controller panicked.

**Cause** The checkpoint was resumed although its parent was unreadable. A deferred call also reported the task as done during the panic.

**Fix** A checkpoint needs its parent's cut ID, and a task is done only with its result. Panics are still not recovered: one in the middle of a change could leave the controller's state wrong.

**Test** `backup.TestCheckpointNeedsItsParent`.

**Cost** None.
