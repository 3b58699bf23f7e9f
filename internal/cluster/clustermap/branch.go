package clustermap

import (
	"fmt"
	"slices"

	"github.com/genswitch/genswitch/internal/base/pb"
)

// Every partition stores a configuration's origin, and sends it with each lease.
const maxOriginBranchCount = 8

// RecordBranch marks next as a successor of previous that the controller with branchID commits. Restored disks assign
// versions again, but under a new controller, so a version and its branch identify one map. A map keeps every
// branch, since any may be the only evidence of another history.
func RecordBranch(next, previous *pb.ClusterMap, branchID uint64) {
	if len(next.Branches) == 0 {
		next.Branches = []*pb.MapBranch{{}}
	}
	if next.Branches[len(next.Branches)-1].Id != branchID {
		next.Branches = append(slices.Clip(next.Branches), &pb.MapBranch{FirstVersion: next.Version, Id: branchID})
	}
	// A change of the controller's own, such as the end of a build, does not show that the operator has chosen this history.
	if next.Commands.EqualVT(previous.Commands) && slices.EqualFunc(next.Tokens, previous.Tokens, (*pb.TokenRecord).EqualVT) {
		return
	}
	next.LastRequestVersion = next.Version
	if next.Configuration.GetRevision() != previous.Configuration.GetRevision() {
		latestBranches := slices.Clip(next.Branches[max(len(next.Branches)-maxOriginBranchCount, 0):])
		next.Configuration.Origin = &pb.MapOrigin{Version: next.Version, Branches: latestBranches}
	}
}

// findBranchID fails if an origin or an earlier release has pruned the branch of version.
func findBranchID(branches []*pb.MapBranch, version uint64) (id uint64, isKnown bool) {
	for _, branch := range slices.Backward(branches) {
		if branch.FirstVersion <= version {
			return branch.Id, true
		}
	}
	return 0, len(branches) == 0
}

// HasBypassed reports whether m has reached the version of origin in a history without that map. origin may be nil.
func HasBypassed(m *pb.ClusterMap, origin *pb.MapOrigin) bool {
	actualID, isKnown := findBranchID(m.GetBranches(), origin.GetVersion())
	expectedID, isOriginKnown := findBranchID(origin.GetBranches(), origin.GetVersion())
	return m.GetVersion() >= origin.GetVersion() && isKnown && isOriginKnown && actualID != expectedID
}

// IsAncestor reports whether m is known to precede origin in one history.
func IsAncestor(m *pb.ClusterMap, origin *pb.MapOrigin) bool {
	actualID, _ := findBranchID(m.Branches, m.Version)
	expectedID, isKnown := findBranchID(origin.Branches, m.Version)
	return m.Version < origin.Version && isKnown && actualID == expectedID
}

// UndoesRequest reports whether offered is from another history than the last request in current.
func UndoesRequest(offered, current *pb.ClusterMap) bool {
	return HasBypassed(offered, &pb.MapOrigin{Version: current.GetLastRequestVersion(), Branches: current.GetBranches()})
}

// MayUndoChanges reports whether a recovery or a restore of the disks separates next from the older map previous.
func MayUndoChanges(next, previous *pb.ClusterMap) bool {
	return next.Configuration.GetRecoveryNumber() != previous.Configuration.GetRecoveryNumber() ||
		HasBypassed(next, &pb.MapOrigin{Version: previous.Version, Branches: previous.Branches})
}

// HasUnrecordedRestore reports whether next has overtaken previous after a restore of the disks, which neither a recovery nor SupersededNonce records.
func HasUnrecordedRestore(next, previous *pb.ClusterMap) bool {
	return next.Configuration.GetRecoveryNumber() == previous.Configuration.GetRecoveryNumber() && next.SupersededNonce != previous.Nonce && MayUndoChanges(next, previous)
}

// IsRecoveredFrom reports whether a recovery has continued next from lost or one of its ancestors.
func IsRecoveredFrom(next, lost *pb.ClusterMap) bool {
	id, _ := findBranchID(next.Branches, lost.Version)
	return next.Configuration.GetRecoveryNumber() > lost.Configuration.GetRecoveryNumber() &&
		slices.ContainsFunc(lost.Branches, func(branch *pb.MapBranch) bool { return branch.Id == id })
}

// IsRefusedFromRouter reports whether the node with nodeID keeps current. It does not if a later recovery has continued without it.
func IsRefusedFromRouter(offered, current *pb.ClusterMap, nodeID NodeID) bool {
	isRemoved := offered.GetConfiguration().GetRecoveryNumber() > current.GetConfiguration().GetRecoveryNumber() && slices.Contains(offered.RetiredNodeIds, uint64(nodeID))
	return !isRemoved && UndoesRequest(offered, current)
}

// FormatHistoryID names the sequence of positions that the cluster continues. Another cluster can
// use the same positions for other changes, and so can this one once a recovery or a restore has discarded entries.
func (m *Map) FormatHistoryID() string {
	return fmt.Sprintf("%016x-%x", m.Encoded.ClusterId, m.Configuration.GetRecoveryNumber()^m.Encoded.SupersededNonce)
}
