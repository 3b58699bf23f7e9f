# A node could not return to its former address

**Found by** chaos seed 91037, after the fix for [a failed link of the controller](controller_link_blocks_replacement.md), which caused it.

**Symptom.** A node's copy ran at another address and stopped. The original could never register again: the controller's check of its address dialed the copy's.

**Cause.** By the logs and the code, the controller had chosen a proxy for the original address while the copy registered. It revisited only the addresses in the map, and a proxy forwards to those.

**Fix.** Each round removes the proxies of addresses that the map no longer has.

**Test.** `control.TestProxyEndsWhenItsNodeLeavesTheAddress`.

**Cost.** None.
