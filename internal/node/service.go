package node

import (
	"context"

	"github.com/genswitch/genswitch/internal/base/apierror"
	"github.com/genswitch/genswitch/internal/base/pb"
	"github.com/genswitch/genswitch/internal/node/changelog"
)

// WatchMap implements pb.NodeServer.
func (m *member) WatchMap(ctx context.Context, request *pb.WatchMapRequest) (*pb.WatchMapResponse, error) {
	return m.watcher.ServeMap(ctx, request), nil
}

// DescribeNode implements pb.NodeServer.
func (m *member) DescribeNode(_ context.Context, request *pb.DescribeNodeRequest) (*pb.DescribeNodeResponse, error) {
	var groups []*changelog.Group
	if request.AllGroups {
		groups = m.host.Load().GetGroups()
	}
	for _, id := range request.GroupIds {
		if group := m.getGroup(changelog.GroupID(id)); group != nil {
			group.WakeReplicas()
			groups = append(groups, group)
		}
	}
	response := &pb.DescribeNodeResponse{Node: m.getNodeInfo(), IsRecovering: m.host.Load().IsRecovering()}
	for _, group := range groups {
		response.Groups = append(response.Groups, describeGroup(group))
	}
	for _, id := range request.OrgPartitionIds {
		names, err := m.replicas.ListOrgNames(id)
		if err != nil {
			return nil, err
		}
		response.Orgs = append(response.Orgs, names...)
	}
	return response, nil
}

// Bootstrap implements pb.NodeServer. followMap creates the groups.
func (m *member) Bootstrap(_ context.Context, request *pb.BootstrapRequest) (*pb.BootstrapResponse, error) {
	if err := m.watcher.OfferMap(request.Map); err != nil {
		return nil, apierror.New(apierror.InvalidRequest, "%v", err)
	}
	return &pb.BootstrapResponse{}, nil
}

// RecoverNode implements pb.NodeServer.
func (m *member) RecoverNode(ctx context.Context, request *pb.RecoverNodeRequest) (*pb.RecoverNodeResponse, error) {
	m.Logger.Warn("continuing without lost nodes, by the operator's command", "lost_node_count", len(request.LostNodeIds))
	recoveries, err := m.host.Load().RecoverGroups(ctx, convertIDs[changelog.NodeID](request.LostNodeIds))
	for _, recovery := range recoveries {
		if recovery.Action == changelog.RecoveryRefused {
			return nil, apierror.New(apierror.Unavailable, "group %d still has a leader, although its majority is listed as lost", recovery.ID)
		}
	}
	return &pb.RecoverNodeResponse{}, err
}

func (m *member) getNodeInfo() *pb.NodeInfo {
	return &pb.NodeInfo{Id: uint64(m.id), Address: m.Advertise, Zone: m.Zone}
}

// describeGroup returns nil for a nil group.
func describeGroup(group *changelog.Group) *pb.GroupInfo {
	if group == nil {
		return nil
	}
	status := group.GetStatus()
	return &pb.GroupInfo{
		Id: uint32(status.ID), LeaderNodeId: uint64(status.Leader),
		Term: status.Term, CommitIndex: status.CommitIndex, AppliedIndex: status.AppliedIndex,
		Voters: convertIDs[uint64](status.Voters), Learners: convertIDs[uint64](status.Learners),
		Unproven: status.Unproven, AwaitedNodeIds: convertIDs[uint64](status.AwaitedNodes), ReadCount: status.ReadCount,
		HasStaleMajority: status.HasStaleMajority, ProgressingLearners: convertIDs[uint64](status.ProgressingLearners),
		IncomingVoters: convertIDs[uint64](status.IncomingVoters), OutgoingVoters: convertIDs[uint64](status.OutgoingVoters),
	}
}

func convertIDs[To, From ~uint64](ids []From) []To {
	converted := make([]To, len(ids))
	for i, id := range ids {
		converted[i] = To(id)
	}
	return converted
}
