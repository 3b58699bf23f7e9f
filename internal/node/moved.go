package node

import (
	"context"
	"slices"
	"sync"

	"github.com/genswitch/genswitch/internal/base/pb"
	"github.com/genswitch/genswitch/internal/cluster/clustermap"
	"github.com/genswitch/genswitch/internal/cluster/transport"
	"github.com/genswitch/genswitch/internal/node/changelog"
)

// locateMovedSeeds exchanges new addresses with the members at the addresses of Join. If all voters of the control group
// have moved, none finds another by the map, and they cannot register until they have a leader.
func (m *member) locateMovedSeeds(ctx context.Context) {
	var calls sync.WaitGroup
	var checkedNodes sync.Map
	for _, address := range m.watcher.GetSeeds() {
		calls.Go(func() {
			// After an error there is no member, and the next attempt to register repeats the call.
			described, _ := clustermap.DescribeNode(ctx, m.pool, transport.Target{Address: address}, &pb.DescribeNodeRequest{MovedNode: m.getNodeInfo()})
			for _, node := range append(described.GetMovedNodes(), described.GetNode()) {
				if m.hasMoved(node) && node.Id != uint64(m.id) {
					if _, isRepeated := checkedNodes.LoadOrStore(transport.Target{Address: node.Address, NodeID: node.Id}, true); !isRepeated {
						calls.Go(func() { m.suggestIfAnswering(ctx, node) })
					}
				}
			}
		})
	}
	calls.Wait()
}

// suggestIfAnswering checks the address first, since a seed may have it from an earlier move.
func (m *member) suggestIfAnswering(ctx context.Context, node *pb.NodeInfo) {
	if (clustermap.Node{ID: clustermap.NodeID(node.Id), Address: node.Address}).IsReachable(ctx, m.pool, nil) {
		m.host.Load().SuggestAddress(changelog.NodeID(node.Id), node.Address)
	}
}

// hasMoved reports whether the map has node as a member with another address.
func (m *member) hasMoved(node *pb.NodeInfo) bool {
	address, found := m.resolveAddress(changelog.NodeID(node.GetId()))
	return found && address != node.Address
}

// exchangeMovedNodes records caller, and returns the voters of the control group among all callers, if the map lacks their
// addresses. Once those have a leader, the other members can register.
func (m *member) exchangeMovedNodes(caller *pb.NodeInfo) []*pb.NodeInfo {
	m.movedNodes.Store(caller.Id, caller)
	return slices.DeleteFunc(m.listMovedNodes(), func(node *pb.NodeInfo) bool {
		return !m.watcher.GetMap().Control.HasReplica(clustermap.NodeID(node.Id))
	})
}

// listMovedNodes returns the addresses that members have reported to this node or its replicas, and that the map lacks.
func (m *member) listMovedNodes() (moved []*pb.NodeInfo) {
	for id, value := range m.movedNodes.Range {
		if node := value.(*pb.NodeInfo); m.hasMoved(node) {
			moved = append(moved, node)
		} else {
			m.movedNodes.Delete(id)
		}
	}
	for _, node := range m.getEncodedMap().GetNodes() {
		if address := m.host.Load().GetReportedAddress(changelog.NodeID(node.Id)); address != "" && address != node.Address {
			moved = append(moved, &pb.NodeInfo{Id: node.Id, Address: address})
		}
	}
	return moved
}
