// Package raftgroup has the identifiers, memberships and quorums of a Raft group. It has no state and does no I/O.
package raftgroup

// NodeID identifies one data directory. It is nonzero and fits in 40 bits.
type NodeID uint64

const MemberSuffixBits = 24

// MemberID is a replica's ID in Raft: a NodeID and a suffix, which is 0 for the replicas of
// Bootstrap and otherwise random. A member that has lost its state never returns under its ID.
type MemberID uint64

func NewMemberID(nodeID NodeID, suffix uint64) MemberID {
	return MemberID(uint64(nodeID)<<MemberSuffixBits | suffix)
}

func (m MemberID) GetNodeID() NodeID { return NodeID(m >> MemberSuffixBits) }

// EntryID names a log entry. Raft orders logs by the ID of their last entry.
type EntryID struct{ Term, Index uint64 }

func (e EntryID) IsBefore(other EntryID) bool {
	return e.Term < other.Term || e.Term == other.Term && e.Index < other.Index
}

// BootstrapIndex is the index of a group's empty initial state. No log holds an entry for it, so
// every later member starts from a snapshot, which brings the membership.
const BootstrapIndex = 1

// GetLastID returns the ID of the last entry of the log or snapshot that message describes.
func GetLastID(message interface {
	GetLastTerm() uint64
	GetLastIndex() uint64
}) EntryID {
	return EntryID{Term: message.GetLastTerm(), Index: message.GetLastIndex()}
}
