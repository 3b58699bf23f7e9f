package node

import (
	"context"
	"errors"

	"github.com/genswitch/genswitch/internal/base/ctxtime"
	"github.com/genswitch/genswitch/internal/cluster/clustermap"
)

// A member that the map lacks or has retired discards its data. After a restore of disks, that data can be the only copy of another
// history. So the member first needs evidence: a recovery that has continued without it, or a comparison with the map's nodes.

var errRetiredHistory = errors.New("the cluster has retired this node, whose restored disk has since started a second history: " +
	"send the writes of that time again, and then start the node with an empty data directory")

// checkRetiredHistory returns errIdentityRetired if the member may discard its data. It waits for a control leader to compare
// with, without which it could not join again either.
func (m *member) checkRetiredHistory(ctx context.Context) error {
	for host := m.host.Load(); ctx.Err() == nil; ctxtime.TrySleep(ctx, followInterval) {
		current := m.watcher.GetMap()
		if len(host.GetGroups()) == 0 || m.hasMissedRecovery(current) {
			return errIdentityRetired
		}
		hasControlLeader := hasLeaderWithMajority(current.Control, current.DescribeNodes(ctx, m.pool))
		if host.DetectConflicts(ctx, getNodeIDs(current.Nodes)...) {
			return errRetiredHistory
		}
		if hasControlLeader && ctx.Err() == nil {
			return errIdentityRetired
		}
	}
	return context.Cause(ctx)
}

// mayHoldLostHistory is for a member that has replicas, and that current lacks. Only a recovery that the member has missed
// gives up its data. Without one, the control group runs on restored disks, and its nodes must learn that.
func (m *member) mayHoldLostHistory(ctx context.Context, current *clustermap.Map) bool {
	if m.hasMissedRecovery(current) {
		return m.host.Load().DetectConflicts(ctx)
	}
	m.host.Load().DetectConflicts(ctx, getNodeIDs(current.Nodes)...)
	_, isFound := m.watcher.GetMap().FindNode(m.id)
	return !isFound
}

// hasMissedRecovery reports whether the last recovery of current has reached none of the member's partitions.
func (m *member) hasMissedRecovery(current *clustermap.Map) bool {
	for _, partition := range m.replicas.InspectPartitions() {
		// A recovery raises the revision to its number.
		if partition.ConfigurationRevision >= current.Configuration.RecoveryNumber {
			return false
		}
	}
	return current.Configuration.RecoveryNumber > 0
}
