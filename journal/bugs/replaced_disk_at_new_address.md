# A replaced disk that returned at a new address got no requests

**Found by** an independent model-run test of [the fix for returned disks](returned_disks_discarded.md), as a lead.

**Symptom.** A node started once without its volume, and then with it at another address. The placements kept naming the empty identity, which no longer
ran. With one replica, its partitions were unavailable.

**Cause.** A returning identity takes back only the placements at its address. Others waited for the dead node timeout, which does not apply while many
nodes are down.

**Fix.** If a placed node has been down for 15 s and does not vote, the planner exchanges it for a running voter that is not placed. That also covers the
target of a move that fails just before its promotion.

**Test.** `node.TestOnlyReplicaReturnsAtNewAddressAfterItsReplacement` and `control.TestVoterAtNewAddressReplacesItsFailedSuccessor`.

**Cost.** A partition with one replica is unavailable for those 15 s. The empty identity stays listed as down until it is drained or times out.

**Options not taken.** Taking the placements back at registration would miss a successor that fails later, and would take replicas that it already serves.
