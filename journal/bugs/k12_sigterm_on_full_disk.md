# SIGTERM did not end a node whose disk was full

**Found by** an independent model-run test of storage.

**Symptom.** The node still ran 30 s after SIGTERM. By reading, the restore of a snapshot delayed it in the same way.

**Cause.** Closing waits for flushes, which wait for space. Pebble survives no failed write of its manifest, so those waits cannot be canceled.

**Fix.** The process exits 8 s after the signal, which is later than the handover and the shutdown tokens. The next start treats that as a crash, and
repeats an unfinished restore.

**Test.** `TestNodeThatWaitsForDiskSpaceExits`.

**Cost.** None.
