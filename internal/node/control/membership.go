package control

import (
	"context"
	"slices"

	"github.com/genswitch/genswitch/internal/base/apierror"
	"github.com/genswitch/genswitch/internal/base/pb"
	"github.com/genswitch/genswitch/internal/cluster/clustermap"
	"github.com/genswitch/genswitch/internal/cluster/transport"
)

// RegisterNode returns the map that names the node as a member or as retired.
func (s *Service) RegisterNode(ctx context.Context, request *pb.RegisterNodeRequest) (*pb.ClusterMap, error) {
	return runOnLeader(ctx, s, func(ctx context.Context, c *controller) (*pb.ClusterMap, error) {
		// A delayed request from a process that has ended must not replace its successor.
		address := request.Node.GetAddress()
		described, err := clustermap.DescribeNode(ctx, c.Pool, transport.Target{Address: address, NodeID: request.Node.GetId()}, &pb.DescribeNodeRequest{})
		if err != nil {
			return nil, apierror.New(apierror.InvalidRequest, "the advertised address %q is unreachable: %v", address, err)
		}
		if !described.Node.EqualVT(request.Node) {
			return nil, apierror.New(apierror.InvalidRequest, "the advertised address %q belongs to node %s", address, clustermap.NodeID(described.Node.GetId()))
		}
		return c.updateMap(ctx, func(next *pb.ClusterMap) error {
			if request.HasReplicas {
				retireIfUnknown(next, request.Node.Id)
			}
			registerNode(next, request.Node)
			return nil
		})
	})
}

// registerNode makes node a member, unless it is retired. It takes over the placements of the identity at its
// address, whose disk may only be unmounted: that one is listed as replaced, and can register again in the same way.
func registerNode(next *pb.ClusterMap, node *pb.NodeInfo) {
	if slices.Contains(next.RetiredNodeIds, node.Id) {
		return
	}
	hasID := func(other *pb.NodeInfo) bool { return other.Id == node.Id }
	if i := slices.IndexFunc(next.Nodes, hasID); i >= 0 {
		next.Nodes[i].Address, next.Nodes[i].Zone = node.Address, node.Zone
		return
	}
	node = node.CloneVT()
	if i := slices.IndexFunc(next.ReplacedNodes, hasID); i >= 0 {
		node.IsDraining = next.ReplacedNodes[i].IsDraining
		next.ReplacedNodes = slices.Delete(next.ReplacedNodes, i, i+1)
	}
	i := slices.IndexFunc(next.Nodes, func(member *pb.NodeInfo) bool { return member.Address == node.Address })
	if i < 0 {
		next.Nodes = append(next.Nodes, node)
		if len(next.Nodes) <= int(next.ReplicaCount) {
			fillPlacements(next) // There is no choice for the planner to make.
		}
		return
	}
	replacedID := next.Nodes[i].Id
	next.ReplacedNodes, next.Nodes[i] = append(next.ReplacedNodes, next.Nodes[i]), node
	for _, placement := range getPlacements(next) {
		if j := slices.Index(placement.NodeIds, replacedID); j >= 0 {
			placement.NodeIds[j], placement.Version = node.Id, next.Version
		}
		dropLearners(placement, next.Version, replacedID)
	}
}

// removeNodes retires the members among lostIDs. Every placement gets a new version, since a
// forced recovery may have changed any group's membership.
func removeNodes(next *pb.ClusterMap, lostIDs []uint64) error {
	isLost := func(id uint64) bool { return slices.Contains(lostIDs, id) }
	for _, member := range slices.Concat(next.Nodes, next.ReplacedNodes) {
		if isLost(member.Id) {
			next.RetiredNodeIds = append(next.RetiredNodeIds, member.Id)
		}
	}
	isLostNode := func(node *pb.NodeInfo) bool { return isLost(node.Id) }
	next.Nodes, next.ReplacedNodes = slices.DeleteFunc(next.Nodes, isLostNode), slices.DeleteFunc(next.ReplacedNodes, isLostNode)
	if len(next.Nodes) == 0 {
		return apierror.New(apierror.InvalidRequest, "node_ids names every member of the cluster")
	}
	for _, placement := range getPlacements(next) {
		placement.NodeIds, placement.Version = slices.DeleteFunc(placement.NodeIds, isLost), next.Version
		placement.ReaderNodeIds, placement.Moves = nil, nil
	}
	fillPlacements(next)
	return nil
}

// dropLearners removes a node from the readers, and cancels the moves that involve it.
func dropLearners(placement *pb.Placement, version, nodeID uint64) {
	if isInvolved := func(move *pb.ReplicaMove) bool { return move.TargetNodeId == nodeID || move.SourceNodeId == nodeID }; slices.ContainsFunc(placement.Moves, isInvolved) {
		placement.Moves, placement.Version = slices.DeleteFunc(placement.Moves, isInvolved), version
	}
	if i := slices.Index(placement.ReaderNodeIds, nodeID); i >= 0 {
		placement.ReaderNodeIds, placement.Version = slices.Delete(placement.ReaderNodeIds, i, i+1), version
	}
}

// fillPlacements adds the least loaded members to each group that has too few replicas.
func fillPlacements(next *pb.ClusterMap) {
	placements := getPlacements(next)
	replicaCounts := map[uint64]int{}
	for _, placement := range placements {
		for _, id := range placement.NodeIds {
			replicaCounts[id]++
		}
	}
	for _, placement := range placements {
		size := min(int(next.ReplicaCount), len(next.Nodes))
		if placement == next.Control {
			size = getControlSize(len(next.Nodes))
		}
		for len(placement.NodeIds) < size {
			var bestID uint64
			for _, member := range next.Nodes {
				if !slices.Contains(placement.NodeIds, member.Id) && (bestID == 0 || replicaCounts[member.Id] < replicaCounts[bestID]) {
					bestID = member.Id
				}
			}
			placement.Moves = nil
			dropLearners(placement, next.Version, bestID)
			replicaCounts[bestID]++
			placement.NodeIds, placement.Version = append(placement.NodeIds, bestID), next.Version
		}
	}
}

func getPlacements(m *pb.ClusterMap) []*pb.Placement {
	placements := []*pb.Placement{m.Control}
	for _, partition := range m.Partitions {
		placements = append(placements, partition.Placement)
	}
	return placements
}
