package clustermap

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/genswitch/genswitch/internal/base/keyspace"
	"github.com/genswitch/genswitch/internal/base/pb"
	"github.com/genswitch/genswitch/internal/cluster/transport"
)

// CheckTimeout is how long Node.CheckNode waits for the node's disk and for its peers.
const CheckTimeout = 2 * time.Second

// checkNodes adds to descriptions the faults that no group has noticed, because it is idle or does not use that connection.
func (m *Map) checkNodes(ctx context.Context, pool *transport.Pool, descriptions Descriptions) {
	results := askAllNodes(m, func(node Node) (*pb.CheckNodeResponse, bool) {
		if len(descriptions[node.ID]) == 0 {
			return nil, false
		}
		response, err := transport.Call(ctx, pool, node.GetTarget(), CheckTimeout+describeTimeout, pb.NewNodeClient,
			func(ctx context.Context, client pb.NodeClient) (*pb.CheckNodeResponse, error) {
				return client.CheckNode(ctx, &pb.CheckNodeRequest{PeerNodeIds: descriptions.listRunningPeers(node.ID)})
			})
		if err != nil && ctx.Err() == nil {
			// The node has just described its groups, so it is listed as lagging, not as unreachable.
			return &pb.CheckNodeResponse{IsDiskStalled: true}, true
		}
		return response, err == nil
	})
	for id, result := range results {
		for _, info := range descriptions[id] {
			if result.IsDiskStalled {
				info.LaggingVoters = append(info.LaggingVoters, uint64(id))
			}
			for _, peerID := range result.UnreachableNodeIds {
				if slices.Contains(info.Voters, peerID) {
					info.UnreachableVoters = append(info.UnreachableVoters, peerID)
				}
			}
		}
	}
}

// listRunningPeers returns the other described nodes that vote in a group of node id.
func (d Descriptions) listRunningPeers(id NodeID) (peerIDs []uint64) {
	for _, info := range d[id] {
		peerIDs = append(peerIDs, info.Voters...)
	}
	slices.Sort(peerIDs)
	return slices.DeleteFunc(slices.Compact(peerIDs), func(peerID uint64) bool { return NodeID(peerID) == id || d[NodeID(peerID)] == nil })
}

// DescribePeers returns the descriptions that the states of the replicas on node id depend on, given its own groups. It asks only
// their leaders, and the voters that the node cannot reach. Such a voter counts as running, without groups, if a third voter reaches it.
func (m *Map) DescribePeers(ctx context.Context, pool *transport.Pool, id NodeID, groups map[keyspace.PartitionID]*pb.GroupInfo) Descriptions {
	isAsked, proxies := map[NodeID]bool{}, map[NodeID]map[transport.Target]bool{}
	for _, info := range groups {
		isAsked[NodeID(info.GetLeaderNodeId())] = true
		for _, unreachable := range info.GetUnreachableVoters() {
			if isAsked[NodeID(unreachable)] = true; proxies[NodeID(unreachable)] == nil {
				proxies[NodeID(unreachable)] = map[transport.Target]bool{}
			}
			for _, voter := range info.Voters {
				if proxy, found := m.FindNode(NodeID(voter)); found && proxy.ID != id && !slices.Contains(info.UnreachableVoters, voter) {
					proxies[NodeID(unreachable)][proxy.GetTarget()] = true
				}
			}
		}
	}
	return askAllNodes(m, func(node Node) (map[keyspace.PartitionID]*pb.GroupInfo, bool) {
		if node.ID == id || !isAsked[node.ID] {
			return groups, node.ID == id
		}
		var isRunning atomic.Bool
		var calls sync.WaitGroup
		for proxy := range proxies[node.ID] {
			calls.Go(func() { isRunning.CompareAndSwap(false, node.IsReachable(ctx, pool, &proxy)) })
		}
		described, isValid := node.describeGroups(ctx, pool)
		calls.Wait()
		return described, isValid || isRunning.Load()
	})
}
