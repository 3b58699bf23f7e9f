package node

import (
	"fmt"
	"slices"

	"github.com/genswitch/genswitch/internal/base/keyspace"
	"github.com/genswitch/genswitch/internal/base/pb"
	"github.com/genswitch/genswitch/internal/cluster/clustermap"
	"github.com/genswitch/genswitch/internal/node/changelog/recovery"
)

// recoveryPlan is what one round of a recovery has to do.
type recoveryPlan struct {
	*recoverySurvey
	// groups has the control group, and then the partitions in key order.
	groups []*groupPlan
}

type groupPlan struct {
	*clustermap.Partition
	*recovery.Plan
	// isRecreated means that no replica survives, and that Plan is that of an ancestor from before the split,
	// or the result of planControlRecreation.
	isRecreated bool
	// hasDetachedSource means that the ancestor has split too, and that Plan is that of one replica which has not.
	hasDetachedSource bool
}

func (g *groupPlan) checkLeader() error {
	if g.Leader == 0 {
		return fmt.Errorf("group %d has no leader yet", g.Source.GroupId)
	}
	return nil
}

// planRecovery fails if no reachable node has some keys, which no command can repair.
func planRecovery(survey *recoverySurvey, number uint64) (*recoveryPlan, error) {
	encoded := survey.clusterMap.Encoded.CloneVT()
	plans := survey.planGroups(encoded, number)
	expected, err := clustermap.Decode(encoded)
	if err != nil {
		return nil, err
	}
	p := &recoveryPlan{recoverySurvey: survey}
	for _, partition := range expected.GetGroups() {
		group := &groupPlan{Partition: partition, Plan: plans[partition.ID]}
		if group.isRecreated = group.Plan == nil; group.isRecreated {
			if partition.ID == clustermap.ControlGroupID {
				group.Plan = p.planControlRecreation()
			} else {
				group.Plan, group.hasDetachedSource = p.planRecreation(partition, plans)
			}
		}
		if group.Plan == nil {
			return nil, newRefusalError("no replica of group %d survives with its data: restore the data directory of one of its nodes", partition.ID)
		}
		p.groups = append(p.groups, group)
	}
	return p, nil
}

// findLatestState returns the state of the voter that has applied the most splits, or nil if none has loaded a state.
func (s *recoverySurvey) findLatestState(plan *recovery.Plan) (latest *pb.InspectedPartition) {
	for _, nodeID := range plan.Voters {
		if state := s.nodes[clustermap.NodeID(nodeID)].Partitions[plan.Source.GroupId]; latest == nil || len(state.GetSplits()) > len(latest.Splits) {
			latest = state
		}
	}
	return latest
}

// planRecreation returns the plan of the most recent copy of a lost partition's keys, or nil. A split moves keys to a
// range with a greater first key, so that key orders the copies of different ancestors.
func (p *recoveryPlan) planRecreation(partition *clustermap.Partition, plans map[keyspace.PartitionID]*recovery.Plan) (_ *recovery.Plan, hasDetachedSource bool) {
	if p.hasDetachedParent(partition.ID) {
		return nil, false // The child appeared during the survey. A second source would create a second group.
	}
	ancestor, lagging := p.findCoveringAncestor(partition.Range), p.findLaggingReplica(partition.Range, plans)
	switch {
	case lagging != nil && (ancestor == nil || p.getFirstKey(lagging).Compare(ancestor.Range.First) > 0):
		return planDetachment(lagging), true
	case ancestor != nil:
		return ancestor.Plan, false
	}
	return nil, false
}

// findCoveringAncestor returns the nearest of the groups planned so far that still has keys, or nil.
func (p *recoveryPlan) findCoveringAncestor(keys keyspace.Range) *groupPlan {
	for _, group := range slices.Backward(p.groups) {
		if state := p.findLatestState(group.Plan); !group.isRecreated && state != nil && keyspace.DecodeRange(state.Range).Contains(keys.Last) {
			return group
		}
	}
	return nil
}

func (p *recoveryPlan) isAtRisk(group *groupPlan) bool {
	return group.isRecreated || p.hasNewID(group) || group.Membership.Recovery.GetNumber() > p.clusterMap.Encoded.FinishedRecoveryNumber
}

// hasLostMaps reports whether the control group has lost entries although it has a proven majority. Other groups on
// the same disks have no evidence of such a loss.
func (p *recoveryPlan) hasLostMaps() bool {
	leader := p.nodes[clustermap.NodeID(p.groups[0].Leader)]
	return (leader != nil && leader.HasLostMaps || p.hasLostConfiguration()) && !p.isAtRisk(p.groups[0])
}

// hasLostConfiguration reports whether a replica has a configuration from another history than the map.
func (s *recoverySurvey) hasLostConfiguration() bool {
	for _, node := range s.nodes {
		for _, partition := range node.Partitions {
			if clustermap.HasBypassed(s.clusterMap.Encoded, partition.Origin) {
				return true
			}
		}
	}
	return false
}

func (p *recoveryPlan) hasNewID(group *groupPlan) bool {
	return slices.Contains(p.clusterMap.Encoded.RecreatedPartitionIds, uint32(group.ID))
}

// buildRemoval returns nil if the map has all changes of the recovery with this number. A recreated partition needs
// a new ID, because reachable nodes can have a tombstone or an empty replica under the old one.
func (p *recoveryPlan) buildRemoval(lostIDs []uint64, number uint64) *pb.RemoveNodesRequest {
	request := &pb.RemoveNodesRequest{NodeIds: lostIDs, NewestMap: p.clusterMap.Encoded, RecoveryNumber: number}
	for _, node := range p.nodes {
		request.ReachableNodes = append(request.ReachableNodes, node.Node)
	}
	for _, group := range p.groups {
		if p.isAtRisk(group) {
			request.Groups = append(request.Groups, &pb.RecoveredGroup{
				Id: uint32(group.ID), NodeIds: convertIDs[uint64](group.Voters), NeedsNewId: group.isRecreated && !p.hasNewID(group),
			})
		}
	}
	if p.clusterMap.Configuration.RecoveryNumber >= number && !slices.ContainsFunc(request.Groups, (*pb.RecoveredGroup).GetNeedsNewId) {
		return nil
	}
	return request
}

// planSplit returns nil unless parent is wider than the map says. The split then cuts off the end of its range: one
// partition that is recreated from parent, all adjacent ones whose keys survive elsewhere, or a gap.
func (p *recoveryPlan) planSplit(parent *groupPlan) (request *pb.SplitPartitionRequest) {
	state := p.findLatestState(parent.Plan)
	if parent.isRecreated || state == nil || keyspace.DecodeRange(state.Range) == parent.Range {
		return nil
	}
	for _, child := range p.groups[slices.Index(p.groups, parent)+1:] {
		if !keyspace.DecodeRange(state.Range).Contains(child.Range.First) {
			break
		}
		if discardsChild := child.Plan != parent.Plan; !discardsChild || !request.GetDiscardsChild() {
			request = newSplitRequest(uint32(parent.ID), state, child)
			request.DiscardsChild = discardsChild
		}
	}
	if next := parent.Range.Last.GetNext(); request == nil && keyspace.DecodeRange(state.Range).Contains(next) && p.clusterMap.IsInGap(next) {
		removed := &clustermap.Partition{ID: keyspace.PartitionID(slices.Max(p.clusterMap.Encoded.RemovedPartitionIds)), Range: keyspace.Range{First: next}}
		request = newSplitRequest(uint32(parent.ID), state, &groupPlan{Partition: removed})
		request.DiscardsChild = true
	}
	return request
}

func newSplitRequest(parentID uint32, parent *pb.InspectedPartition, child *groupPlan) *pb.SplitPartitionRequest {
	return &pb.SplitPartitionRequest{
		PartitionId: parentID, ExpectedRange: parent.Range, ChildId: uint32(child.ID), FirstKey: child.Range.First.Encode(), IsRecovery: true,
	}
}
