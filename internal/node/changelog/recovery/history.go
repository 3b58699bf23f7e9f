package recovery

import (
	"math"
	"slices"

	"github.com/genswitch/genswitch/internal/base/pb"
	"github.com/genswitch/genswitch/internal/node/changelog/divergence"
	"github.com/genswitch/genswitch/internal/node/changelog/raftgroup"
)

func getHistory(report *pb.RaftReplicaReport) divergence.History {
	return divergence.NewHistory(raftgroup.EntryID{Term: report.CommitTerm, Index: report.CommitIndex}, report.Membership)
}

// SelectHistory divides the reports of one group into those of the history that continues, and those that conflict with it.
// kept[0] decides. It is on PreferredNode, or else has the latest recovery, or else was not restored from another
// of reports, or else has the greatest commit index.
func (p Planner) SelectHistory(reports []*pb.RaftReplicaReport) (kept, discarded []*pb.RaftReplicaReport) {
	computeRank := func(report *pb.RaftReplicaReport) []uint64 {
		var preference, originality uint64
		if raftgroup.MemberID(report.MemberId).GetNodeID() == p.PreferredNode {
			preference = 1
		}
		if !slices.ContainsFunc(reports, func(other *pb.RaftReplicaReport) bool { return getHistory(report).IsRestoredFrom(getHistory(other)) }) {
			originality = 1
		}
		// In a tie, a membership that is ahead of the log is from a history whose entries the replica lacks.
		return []uint64{preference, report.Membership.Recovery.GetNumber(), originality, report.CommitIndex, math.MaxUint64 - report.Membership.Index}
	}
	compareRanks := func(a, b *pb.RaftReplicaReport) int { return slices.Compare(computeRank(b), computeRank(a)) }
	for _, report := range slices.SortedStableFunc(slices.Values(reports), compareRanks) {
		if slices.ContainsFunc(kept, func(other *pb.RaftReplicaReport) bool { return getHistory(report).ConflictsWith(getHistory(other)) }) {
			discarded = append(discarded, report)
		} else {
			kept = append(kept, report)
		}
	}
	if discarded == nil && !slices.ContainsFunc(reports, (*pb.RaftReplicaReport).GetHasConflict) {
		return kept, nil
	}
	// A replica can hold entries of the other history without knowing of their commit. It would win the next election.
	for i := len(kept) - 1; i > 0; i-- {
		if slices.ContainsFunc(kept[:i], func(other *pb.RaftReplicaReport) bool {
			return getHistory(other).IsOverwrittenBy(raftgroup.GetLastID(kept[i]))
		}) {
			discarded = append(discarded, kept[i])
			kept = slices.Delete(kept, i, i+1)
		}
	}
	return kept, discarded
}
