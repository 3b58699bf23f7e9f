# The restore of a snapshot filled a healthy disk

**Found by** an independent model-run test of storage.

**Symptom.** A node with 720 MiB free needed a snapshot of a 440 MiB partition. It reached 0 bytes and stayed there, also after a restart.

**Cause.** The disk held the partition three times: its old texts, the staged snapshot and the restored texts. Only staging checked the space, and the
collector needs a flush to free anything.

**Fix.** When a restore reaches the reserve, it collects the files with garbage, the emptiest first, before it goes on. While a snapshot arrives, it
claims its size less that of the replica that it replaces, together with the other incoming ones, and is refused if that would leave under half of the
reserve.

**Test.** `TestRestoreFreesPreviousTextsInsteadOfUsingTheReserve` and `TestSnapshotIsRefusedUnlessItsRestoreFits`.

**Cost.** One scan of the replica's text locations for each snapshot over 8 MiB. A snapshot that does not fit is offered again and again, as before.
