# Two disks at new addresses never found each other

**Found by** an independent model-run test of replication.

**Symptom.** All three disks ran, but every group stayed without a leader.

**Cause.** Each moved node needed the other's reply, and looked for it at the address in the map, which cannot change without those proofs. The third
voter's replies had the new addresses, which were used only if the map had none.

**Fix.** After each failure, the messenger tries the next of a node's reported address, that of the map and that of its latest incarnation.

**Test.** `changelog.TestVotersFindEachOtherAtNewAddresses`.

**Cost.** None.
