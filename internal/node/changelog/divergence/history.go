package divergence

import (
	"slices"
	"sort"

	"github.com/genswitch/genswitch/internal/base/pb"
	"github.com/genswitch/genswitch/internal/node/changelog/raftgroup"
)

// A majority of old disks commits entries at indexes that the group has already used: a second history. Each of those
// disks first passes a proof, which raises its term by MinTermJump and TermJumpBits random bits. So the histories use
// different terms, and since terms never fall along a log, a few entry IDs tell them apart. See journal/two-histories.md.
const (
	MinTermJump  = 1 << 10
	TermJumpBits = 28
)

// History is what a replica, a message or a snapshot shows of a committed log. Any field may be zero.
type History struct {
	Commit raftgroup.EntryID
	// Membership supplies the ID of its own entry, and the term jumps.
	Membership *pb.RaftMembership
	// RecoveryNumber is that of the group's last recovery.
	RecoveryNumber uint64
}

// NewHistory takes the recovery number from membership.
func NewHistory(commit raftgroup.EntryID, membership *pb.RaftMembership) History {
	return History{Commit: commit, Membership: membership, RecoveryNumber: membership.GetRecovery().GetNumber()}
}

// containsEntry reports whether any committed entry that h names satisfies isMatch.
func (h History) containsEntry(isMatch func(raftgroup.EntryID) bool) bool {
	return h.containsEntryAmong(h.Membership.GetTermJumps(), isMatch)
}

// containsEntryNear is containsEntry without the jumps that have another between them and index. Terms never fall along a log, so
// those exclude no entry at index that the nearer ones allow.
func (h History) containsEntryNear(index uint64, isMatch func(raftgroup.EntryID) bool) bool {
	jumps := h.Membership.GetTermJumps()
	nextIndex := sort.Search(len(jumps), func(i int) bool { return jumps[i].Index > index })
	return h.containsEntryAmong(jumps[max(nextIndex-1, 0):min(nextIndex+1, len(jumps))], isMatch)
}

func (h History) containsEntryAmong(jumps []*pb.RaftTermJump, isMatch func(raftgroup.EntryID) bool) bool {
	isKnownMatch := func(term, index uint64) bool {
		return term != 0 && isMatch(raftgroup.EntryID{Term: term, Index: index})
	}
	for _, jump := range jumps {
		if isKnownMatch(jump.Term, jump.Index) || isKnownMatch(jump.PreviousTerm, jump.Index-1) {
			return true
		}
	}
	return isKnownMatch(h.Commit.Term, h.Commit.Index) || isKnownMatch(h.Membership.GetTerm(), h.Membership.GetIndex())
}

// excludesEntry reports whether a log that has entry cannot have other, which is of an earlier term.
func excludesEntry(entry, other raftgroup.EntryID) bool {
	return entry.Term > other.Term && entry.Index <= other.Index
}

// ConflictsWith reports whether no log contains the entries of both histories.
func (h History) ConflictsWith(other History) bool {
	return other.containsEntry(func(remote raftgroup.EntryID) bool {
		return h.containsEntryNear(remote.Index, func(own raftgroup.EntryID) bool { return excludesEntry(own, remote) || excludesEntry(remote, own) })
	})
}

// IsOverwrittenBy reports whether a log that ends at last lacks an entry of h, and has a later term than that entry.
func (h History) IsOverwrittenBy(last raftgroup.EntryID) bool {
	return h.containsEntry(func(own raftgroup.EntryID) bool { return excludesEntry(last, own) })
}

// IsRestoredFrom reports whether h has a term jump at an index that original has committed without one. It is false in
// both directions if the histories part at a jump of each.
func (h History) IsRestoredFrom(original History) bool {
	return slices.ContainsFunc(h.Membership.GetTermJumps(), func(jump *pb.RaftTermJump) bool {
		return original.containsEntry(func(entry raftgroup.EntryID) bool {
			return jump.Index <= entry.Index && entry.Index <= original.Commit.Index && jump.PreviousTerm <= entry.Term && entry.Term < jump.PreviousTerm+MinTermJump
		})
	})
}
