package restore

import (
	"slices"

	"github.com/genswitch/genswitch/internal/base/pb"
)

// PlanClosingRestore returns the restore that keeps the split organization org closed if a recovery leaves its documents without any register
// in the partition with its memberships, and otherwise nil. home describes org in that partition, and others in the remaining ones.
// isHomeEmpty means that home has no organization at all.
func PlanClosingRestore(m *pb.ClusterMap, org string, home *pb.InspectRestoreResponse, isHomeEmpty bool, others []*pb.InspectRestoreResponse) *pb.Restore {
	closesHome := func(end *pb.RestoreEnd) bool {
		return end.IsActivated && home.ConfigurationRevision < end.WorkRevision && (end.Org == org || end.Org == "" && isHomeEmpty)
	}
	hasDocuments := func(other *pb.InspectRestoreResponse) bool {
		closing, _ := findRestore(m, other.ClosingRestoreId) // It is nil for an open scope, and for a restore that can only be canceled.
		return (other.HasRegisters || other.Progress != nil) && (other.ClosingRestoreId == "" || closing.GetPhase() == phaseActive)
	}
	if home.HasRegisters || len(home.ErasedOrgs) > 0 || home.ClosingRestoreId != "" ||
		slices.ContainsFunc(m.Configuration.RestoreEnds, closesHome) || !slices.ContainsFunc(others, hasDocuments) {
		return nil
	}
	const cause = "`recover` has left nothing of this split organization in the partition with its memberships, so the denials of its documents may not hold. "
	// The new restore replaces that progress, which can show a part of a backup.
	if slices.ContainsFunc(others, func(other *pb.InspectRestoreResponse) bool { return other.Progress != nil }) {
		return &pb.Restore{Org: org, Phase: phaseIdle, Failure: cause + "`genswitch restore cancel --org ORG` empties the closed partitions"}
	}
	// See lacksMemberships for CommitTime.
	return &pb.Restore{Org: org, Phase: phaseIdle, CommitTime: 1, Failure: cause + "To open it with `genswitch restore activate --org ORG`, " + dataLossRemedy}
}

// AddClosingRestores starts the results of PlanClosingRestore, even beyond maxRunningCount. It omits one that a running restore overlaps,
// since that closes the empty partition too.
func AddClosingRestores(next *pb.ClusterMap, restores []*pb.Restore) {
	for _, closing := range restores {
		if findOverlappingRestore(next, closing.Org) == nil {
			closing = closing.CloneVT()
			closing.Id = newRecoveredRestoreID(next)
			next.Configuration.Restores = append(next.Configuration.Restores, closing)
		}
	}
}
