# Stale DNS pinned a router to the wrong node

**Found by** an independent model-run test of reports and deployment.

**Symptom** A name resolved to another node for 10 s. Half of the writes failed until the router was restarted.

**Cause** The pool kept one connection for each address, whoever answered, and the probes kept it open.

**Fix** A connection to another node than the expected one fails in [the handshake](router_uses_node_of_other_cluster.md), so the next attempt
resolves the name again. That also keeps a gate from counting one replica twice. The change log's calls accept the successor of a corrupt identity,
which answers probes with the salvaged log.

**Test** `TestConnectionReachesOnlyItsNode`.

**Cost** None beyond the handshake.
