# A router used another cluster's node

**Found by** an independent model-run test of reports and deployment.

**Symptom** Two clusters shared credentials, and a node of one took the address of the other's dead node. 7 of 30 acknowledged revocations went to the
wrong cluster, and searches returned revoked documents.

**Cause** A connection was trusted by its address and the credentials. Partition IDs are the same in every cluster. A process without a map also took
the first one that any seed sent.

**Fix** After TLS, both sides of every connection send their cluster ID, and the server its node ID. A caller names the node that it expects
(`transport.Target`). A process without a cluster connects to anyone, and closes the connections that may lead elsewhere before it publishes its first
map. That map needs a majority of the seeds, or no seed that disagrees. `init` and `recover` refuse seeds of two clusters.

**Test** `TestConnectionsStayWithinOneCluster`, `TestFirstMapIsNotThatOfOneForeignSeed`.

**Cost** One more round trip for each new connection, and a separate connection for map polls. A first start waits up to 1 s longer if half of the
seeds are silent. [Another fix](new_router_joins_other_cluster.md) covers seeds of which only another cluster's answer.

**Options not taken** Closing every early connection at the first map would also end the `Bootstrap` call that delivers it. Looking up the expected
node by address in the newest map needs no change to callers, but a gate with an earlier map could then count a replacement as its predecessor.
