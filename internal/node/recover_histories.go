package node

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/genswitch/genswitch/internal/base/keyspace"
	"github.com/genswitch/genswitch/internal/base/pb"
	"github.com/genswitch/genswitch/internal/cluster/clustermap"
	"github.com/genswitch/genswitch/internal/node/changelog"
	"github.com/genswitch/genswitch/internal/node/changelog/recovery"
)

// DiscardedHistory is one of a group's two histories, which a recovery deletes.
type DiscardedHistory struct {
	GroupID keyspace.PartitionID
	// Addresses are the nodes whose replicas are deleted. No other running node has this history.
	Addresses   []string
	CommitIndex uint64
	// KeptAddresses are the nodes of the history that continues. It is empty if the group exists in the discarded history only.
	KeptAddresses   []string
	KeptCommitIndex uint64
}

func (h DiscardedHistory) String() string {
	subject := fmt.Sprintf("Partition %d", h.GroupID)
	if h.GroupID == clustermap.ControlGroupID {
		subject = "The control group"
	}
	choice := fmt.Sprintf("has two histories. It continues from that on %s, up to log index %d", strings.Join(h.KeptAddresses, ", "), h.KeptCommitIndex)
	if len(h.KeptAddresses) == 0 {
		choice = "was split off in a discarded history"
	}
	return fmt.Sprintf("%s %s.\n  The recovery deletes the replicas on %s, up to log index %d. No other running node has the acknowledged writes of their history.",
		subject, choice, strings.Join(h.Addresses, ", "), h.CommitIndex)
}

func (s *recoverySurvey) isDiscarded(report *pb.RaftReplicaReport) bool {
	return slices.Contains(s.discarded[report.GroupId], report)
}

// selectHistories discards all but one history of each group, with the children that only those have split off.
func (s *recoverySurvey) selectHistories(planner recovery.Planner) error {
	reports, isChildKept := s.collectReports(), map[uint32]bool{}
	s.discarded = map[uint32][]*pb.RaftReplicaReport{}
	// A child's ID is greater than its parent's.
	for _, id := range slices.Sorted(maps.Keys(reports)) {
		kept, discarded := planner.SelectHistory(reports[id])
		if isKept, isInOneHistory := isChildKept[id]; isInOneHistory && !isKept {
			kept, discarded = nil, reports[id]
		}
		if len(discarded) == 0 {
			continue
		}
		s.discarded[id] = discarded
		keptSplits, discardedSplits := s.listExclusiveSplits(kept, discarded), s.listExclusiveSplits(discarded, kept)
		for i, split := range slices.Concat(keptSplits, discardedSplits) {
			if _, isRepeatedID := isChildKept[split.ChildId]; isRepeatedID || len(keptSplits) > 0 && len(discardedSplits) > 0 {
				return newRefusalError("partition %d has two histories whose splits do not fit together: stop either all restored nodes or all "+
					"that joined after their copy, keep their data directories, and list them as lost\n%s", id, s.describeDiscardedHistory(id))
			}
			isChildKept[split.ChildId] = i < len(keptSplits)
		}
	}
	return nil
}

// listExclusiveSplits returns the distinct splits that a replica in reports has applied, and that none in others has applied
// or may have among its committed, unapplied entries.
func (s *recoverySurvey) listExclusiveSplits(reports, others []*pb.RaftReplicaReport) (splits []*pb.Split) {
	for _, report := range reports {
		for _, split := range s.getState(report).GetSplits() {
			mayHaveSplit := func(other *pb.RaftReplicaReport) bool {
				return slices.ContainsFunc(s.getState(other).GetSplits(), split.EqualVT) || other.AppliedIndex < split.Index && split.Index <= other.CommitIndex
			}
			if !slices.ContainsFunc(splits, split.EqualVT) && !slices.ContainsFunc(others, mayHaveSplit) {
				splits = append(splits, split)
			}
		}
	}
	return splits
}

func (s *recoverySurvey) describeDiscardedHistory(groupID uint32) DiscardedHistory {
	describeReplicas := func(reports []*pb.RaftReplicaReport) (addresses []string, commitIndex uint64) {
		for _, report := range reports {
			addresses, commitIndex = append(addresses, s.getNode(report.MemberId).Node.GetAddress()), max(commitIndex, report.CommitIndex)
		}
		slices.Sort(addresses)
		return addresses, commitIndex
	}
	history := DiscardedHistory{GroupID: keyspace.PartitionID(groupID)}
	history.Addresses, history.CommitIndex = describeReplicas(s.discarded[groupID])
	history.KeptAddresses, history.KeptCommitIndex = describeReplicas(s.collectReports()[groupID])
	return history
}

// addDiscardedHistories reports whether survey discards a replica that the report did not name.
func (r *RecoveryReport) addDiscardedHistories(survey *recoverySurvey) (hasAdded bool) {
	for _, id := range slices.Sorted(maps.Keys(survey.discarded)) {
		history := survey.describeDiscardedHistory(id)
		history.Addresses = slices.DeleteFunc(history.Addresses, func(address string) bool {
			return slices.ContainsFunc(r.Discarded, func(named DiscardedHistory) bool {
				return named.GroupID == history.GroupID && slices.Contains(named.Addresses, address)
			})
		})
		if len(history.Addresses) > 0 {
			r.Discarded, hasAdded = append(r.Discarded, history), true
		}
	}
	return hasAdded
}

// findPreferredNode returns the node of RecoverConfig.PreferredAddress, or 0 if address is empty.
func (s *recoverySurvey) findPreferredNode(address string) (changelog.NodeID, error) {
	if address == "" {
		return 0, nil
	}
	for id, node := range s.nodes {
		if node.Address == address || node.Node.Address == address {
			return changelog.NodeID(id), nil
		}
	}
	return 0, newRefusalError("no member answers at %s, whose history is to be kept", address)
}

// stopConflictingGroups returns nil once every replica of a group with two histories has stored that. They may never have
// been in contact, and a run that follows an interruption must still find the group at risk.
func (r *recoveryRun) stopConflictingGroups(ctx context.Context) error {
	requests := map[string]*pb.RecoverNodeRequest{}
	for _, node := range r.plan.nodes {
		request := &pb.RecoverNodeRequest{}
		for _, report := range node.Replicas {
			if r.plan.discarded[report.GroupId] != nil && !report.HasConflict {
				request.ConflictingGroupIds, requests[node.Address] = append(request.ConflictingGroupIds, report.GroupId), request
			}
		}
	}
	if len(requests) == 0 {
		return nil
	}
	return cmp.Or(r.sendNodeRequests(ctx, requests), errors.New("a group with two histories has yet to stop"))
}

// hasConflict reports whether any group has had two histories, which shows that disks were restored.
func (s *recoverySurvey) hasConflict() bool {
	for _, node := range s.nodes {
		if slices.ContainsFunc(node.Replicas, (*pb.RaftReplicaReport).GetHasConflict) {
			return true
		}
	}
	return len(s.discarded) > 0
}
