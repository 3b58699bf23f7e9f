# `recover` insisted on discarding a disk at a new address

**Found by** an independent model-run test of the operator's commands.

**Symptom.** The command refused until the running node was listed as lost, and a revocation that only it held was undone.

**Cause.** It asked only the addresses in the map, which cannot change without the control group.

**Fix.** It asks the seeds, the map's addresses and those that replicas have heard, and recognizes nodes by ID. `RemoveNodes` stores the present addresses. Listing a moved node as lost is refused.

**Test.** `node.TestRecoveryKeepsDiskAtNewAddress`.

**Cost.** None.
