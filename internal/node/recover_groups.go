package node

import (
	"maps"
	"slices"

	"github.com/genswitch/genswitch/internal/base/keyspace"
	"github.com/genswitch/genswitch/internal/base/pb"
	"github.com/genswitch/genswitch/internal/cluster/clustermap"
	"github.com/genswitch/genswitch/internal/node/changelog"
)

// planGroups plans each group that the survivors have, and adds their splits to encoded.
//
// Nodes apply a split, and are inspected, at different times. A founder that has yet to create its replica of the child
// counts as a survivor if the child then has a proven majority, so that the recovery waits for it.
func (s *recoverySurvey) planGroups(encoded *pb.ClusterMap, number uint64) map[keyspace.PartitionID]*changelog.RecoveryPlan {
	reports, predicted := s.collectReports(), map[uint32][]*pb.RaftReplicaReport{}
	plans := map[keyspace.PartitionID]*changelog.RecoveryPlan{}
	// A child's ID is greater than its parent's.
	for _, id := range slices.Sorted(maps.Keys(reports)) {
		expected := slices.Concat(reports[id], predicted[id])
		plan := changelog.PlanRecovery(expected, number, encoded.FinishedRecoveryNumber)
		if plan != nil && !plan.IsIntact {
			plan = changelog.PlanRecovery(reports[id], number, encoded.FinishedRecoveryNumber)
		}
		if plan == nil {
			continue
		}
		plans[keyspace.PartitionID(id)] = plan
		splits := s.findLatestState(plan).GetSplits()
		clustermap.ApplySplits(encoded, keyspace.PartitionID(id), splits)
		for _, split := range splits {
			for _, parent := range expected {
				if slices.Contains(plan.Membership.Voters, parent.MemberId) && s.isFounderPending(parent.MemberId, split) {
					predicted[split.ChildId] = append(predicted[split.ChildId], changelog.PredictForkReport(parent, split.ChildId, split.Voters))
				}
			}
		}
	}
	return plans
}

// collectReports returns the reports by group ID. The child of every split has an entry, which can be empty.
func (s *recoverySurvey) collectReports() map[uint32][]*pb.RaftReplicaReport {
	reports := map[uint32][]*pb.RaftReplicaReport{}
	for _, node := range s.nodes {
		for _, partition := range node.Partitions {
			for _, split := range partition.Splits {
				reports[split.ChildId] = nil
			}
		}
	}
	for _, id := range slices.Sorted(maps.Keys(s.nodes)) {
		for _, report := range s.nodes[id].Replicas {
			reports[report.GroupId] = append(reports[report.GroupId], report)
		}
	}
	return reports
}

// isFounderPending reports whether member, whose node survives, is a founder of a child that the node has never had.
func (s *recoverySurvey) isFounderPending(member uint64, split *pb.Split) bool {
	node := s.nodes[clustermap.NodeID(changelog.GetMemberNodeID(member))]
	return slices.Contains(split.Voters, member) && !slices.Contains(node.InactiveGroupIds, split.ChildId) &&
		!slices.ContainsFunc(node.Replicas, func(report *pb.RaftReplicaReport) bool { return report.GroupId == split.ChildId })
}
