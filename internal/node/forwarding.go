package node

import (
	"context"
	"maps"
	"sync"
	"time"

	"github.com/genswitch/genswitch/internal/base/ctxtime"
	"github.com/genswitch/genswitch/internal/base/pb"
	"github.com/genswitch/genswitch/internal/cluster/clustermap"
	"github.com/genswitch/genswitch/internal/cluster/transport"
)

// leaderCallInterval is well below the idle timeout of a connection.
const leaderPollInterval, leaderCallInterval = time.Second, 30 * time.Second

// keepNodesConnected keeps open the connections on which a node forwards calls to leaders, until ctx ends. A leader that
// accepts no new connection keeps its groups, so a router that starts then can reach it only on these.
func keepNodesConnected(ctx context.Context, pool *transport.Pool, listLeaders func() []clustermap.Node) {
	var calls sync.WaitGroup
	defer calls.Wait()
	callTimes := map[clustermap.Node]time.Time{}
	for ctxtime.TrySleep(ctx, leaderPollInterval) {
		maps.DeleteFunc(callTimes, func(_ clustermap.Node, callTime time.Time) bool { return time.Since(callTime) >= leaderCallInterval })
		for _, leader := range listLeaders() {
			if callTimes[leader].IsZero() {
				callTimes[leader] = time.Now()
				// After an error, the connection keeps dialing by itself.
				calls.Go(func() { _, _ = clustermap.DescribeNode(ctx, pool, leader.GetTarget(), &pb.DescribeNodeRequest{}) })
			}
		}
	}
}

// listRemoteLeaders has one element for each group of the member that another node leads.
func (m *member) listRemoteLeaders() (leaders []clustermap.Node) {
	for _, group := range m.host.Load().GetGroups() {
		if leader, found := m.watcher.GetMap().FindNode(clustermap.NodeID(group.GetStatus().Leader)); found && leader.ID != m.id {
			leaders = append(leaders, leader)
		}
	}
	return leaders
}
