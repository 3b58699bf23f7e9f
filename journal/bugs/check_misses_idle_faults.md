# `cluster --check` missed an unused link and an idle disk

**Found by** a model-run review of the fixes to health reports.

**Symptom** The check passed although two voters could not reach each other, or a disk had stalled. Stopping another node would then have stopped their groups.

**Cause** Nodes reported only what their groups had noticed. Followers exchange no messages, and an idle group writes nothing.

**Fix** For each status, every node syncs one byte and calls the other running voters of its groups. After 2 s, its replicas are `lagging` or `disconnected`.

**Test** `node.TestCheckFindsStalledDiskAndUnreachablePeer`, `clustermap.TestStatusShowsFaultsThatNoGroupHasNoticed`.

**Cost** Each `GET /v1/cluster`, and each scrape of the control leader's metrics, costs one sync for each node and two calls for each pair that shares a group. With such a fault, it takes 2 s longer.
