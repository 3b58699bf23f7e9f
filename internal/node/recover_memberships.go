package node

import (
	"context"
	"slices"
	"time"

	"github.com/genswitch/genswitch/internal/base/keyspace"
	"github.com/genswitch/genswitch/internal/base/pb"
	"github.com/genswitch/genswitch/internal/cluster/clustermap"
	"github.com/genswitch/genswitch/internal/node/changelog"
	"github.com/genswitch/genswitch/internal/node/control/restore"
)

// inspectionLeaderTimeout bounds the wait for a leader, which has applied its whole log. Voters that have moved may elect one only with the recovery's map.
const inspectionLeaderTimeout = 15 * time.Second

// planClosingRestores returns the restores for the split organizations whose memberships the recovery loses completely.
// A recovered partition takes no write before the configuration with these restores.
func (r *recoveryRun) planClosingRestores(ctx context.Context) (restores []*pb.Restore, _ error) {
	if r.inspectionStart.IsZero() {
		r.inspectionStart = time.Now()
	}
	partitions := r.plan.groups[1:]
	for i, group := range partitions {
		homeKey, isSplit := group.Range.FindSplitHome()
		if !isSplit || !r.plan.isAtRisk(group) {
			continue
		}
		end := i + 1
		for end < len(partitions) && partitions[end].Range.First.OrgHash == homeKey.OrgHash {
			end++
		}
		closing, err := r.planClosingRestore(ctx, homeKey, partitions[i:end])
		if err != nil {
			return nil, err
		} else if closing != nil {
			restores = append(restores, closing)
		}
	}
	return restores, nil
}

// planClosingRestore inspects groups, which are the partitions of the organization with homeKey in key order. Its result may be nil.
func (r *recoveryRun) planClosingRestore(ctx context.Context, homeKey keyspace.Key, groups []*groupPlan) (*pb.Restore, error) {
	var org string
	var isHomeEmpty bool
	for i := 0; i < len(groups) && org == ""; i++ {
		response, err := r.describeReplica(ctx, groups[i], &pb.DescribeNodeRequest{OrgPartitionIds: []uint32{groups[i].Source.GroupId}})
		if err != nil {
			return nil, err
		}
		if i == 0 {
			isHomeEmpty = len(response.Orgs) == 0
		}
		if index := slices.IndexFunc(response.Orgs, func(name string) bool { return keyspace.GetHomeKey(name) == homeKey }); index >= 0 {
			org = response.Orgs[index]
		}
	}
	if org == "" {
		return nil, nil
	}
	var scopes []*pb.InspectRestoreResponse
	for _, group := range groups {
		response, err := r.describeReplica(ctx, group, &pb.DescribeNodeRequest{Scope: &pb.InspectRestoreRequest{PartitionId: group.Source.GroupId, Org: org}})
		if err != nil {
			return nil, err
		}
		if response.Scope == nil { // The node runs the previous release, or has no state.
			response, err = r.describeReplica(ctx, group, &pb.DescribeNodeRequest{OrgPartitionIds: []uint32{group.Source.GroupId}})
			if err != nil {
				return nil, err
			}
			response.Scope = &pb.InspectRestoreResponse{HasRegisters: slices.Contains(response.Orgs, org)}
		}
		if scopes = append(scopes, response.Scope); scopes[0].HasRegisters {
			break
		}
	}
	return restore.PlanClosingRestore(r.plan.clusterMap.Encoded, org, scopes[0], isHomeEmpty, scopes[1:]), nil
}

// describeReplica sends request to the leader of group, or after inspectionLeaderTimeout to a voter with a state. The response is empty if none has one.
func (r *recoveryRun) describeReplica(ctx context.Context, group *groupPlan, request *pb.DescribeNodeRequest) (*pb.DescribeNodeResponse, error) {
	if err := group.checkLeader(); err != nil && time.Since(r.inspectionStart) < inspectionLeaderTimeout {
		return nil, err
	}
	for _, nodeID := range append([]changelog.NodeID{group.Leader}, group.Voters...) {
		if node := r.plan.nodes[clustermap.NodeID(nodeID)]; node != nil && node.Partitions[group.Source.GroupId] != nil {
			return clustermap.DescribeNode(ctx, r.pool, node.Target, request)
		}
	}
	return &pb.DescribeNodeResponse{}, nil
}
