// Package freshness decides whether a disk is current, or may be an earlier copy of itself. It does no I/O.
// journal/old-disks.md gives the reasoning.
package freshness

import (
	"slices"

	"github.com/genswitch/genswitch/internal/base/pb"
	"github.com/genswitch/genswitch/internal/node/changelog/raftgroup"
)

// Status describes the local replica. A Verifier neither modifies nor retains State.
type Status struct {
	State  *pb.RaftReplicaState
	LastID raftgroup.EntryID
}

func (s Status) isOnLocalNode(member uint64) bool {
	return raftgroup.MemberID(member).GetNodeID() == raftgroup.MemberID(s.State.MemberId).GetNodeID()
}

// Verifier is the proof of a replica whose disk may have lost votes and entries that it acknowledged. It has two phases.
//
// Until every other voter has replied, the replica takes no part in Raft. Then it moves to a term
// above all of theirs and follows a leader again, but neither campaigns nor supports a candidate
// whose log is before requiredLog. It is proven once its own log has reached requiredLog.
//
// A Verifier is not durable: a restart repeats both phases.
type Verifier struct {
	// Nonce rejects replies to queries from before the proof started.
	Nonce uint64
	// RecoveryNumber, if not 0, is the recovery by which the operator lets the proof end even if a majority of the disks is stale.
	RecoveryNumber uint64

	replies       map[uint64]*pb.RaftStateReply
	hasAllReplies bool
	// voters are the voters at the end of the first phase, and requiredLog is the greatest of their logs.
	voters      []uint64
	requiredLog raftgroup.EntryID
}

// NewVerifier starts a proof. nonce must be random, and not 0.
func NewVerifier(nonce, recoveryNumber uint64) *Verifier {
	return &Verifier{Nonce: nonce, RecoveryNumber: recoveryNumber, replies: map[uint64]*pb.RaftStateReply{}}
}

// IsAwaitingPeers reports whether the proof is in its first phase.
func (v *Verifier) IsAwaitingPeers() bool { return !v.hasAllReplies }

// IsLogSufficient reports whether a log that ends at last has all that the replica may have acknowledged. The replica
// may vote for such a log, and is proven once it has one.
func (v *Verifier) IsLogSufficient(last raftgroup.EntryID) bool {
	return v.hasAllReplies && !last.IsBefore(v.requiredLog)
}

func (v *Verifier) findGreatestLog(voters []uint64) (greatest raftgroup.EntryID) {
	for _, voter := range voters {
		if last := raftgroup.GetLastID(v.replies[voter]); greatest.IsBefore(last) {
			greatest = last
		}
	}
	return greatest
}

// listPossibleVoters includes those whose promotion a leader proposed before it stored this node's
// incarnation. They would not learn it from that entry.
func (v *Verifier) listPossibleVoters(status Status) []uint64 {
	voters := status.State.Membership.Voters
	for _, reply := range v.replies {
		voters = raftgroup.UniteMembers(voters, reply.ProposedVoters)
	}
	return raftgroup.SubtractMembers(voters, status.State.Membership.Excluded...)
}

// ListAwaitedVoters returns the voters whose reply the first phase still needs.
func (v *Verifier) ListAwaitedVoters(status Status) []uint64 {
	if v.hasAllReplies {
		return nil
	}
	// Another voter on this node is one that this disk has forgotten.
	return slices.DeleteFunc(v.listPossibleVoters(status), func(voter uint64) bool { return status.isOnLocalNode(voter) || v.replies[voter] != nil })
}

// HasStaleMajority reports whether a majority of the voters is known to have lost data. An
// acknowledged entry may then be on no disk, so only an operator can end the proof.
func (v *Verifier) HasStaleMajority(status Status) bool {
	isStale := func(voter uint64) bool {
		if status.isOnLocalNode(voter) {
			return status.State.Stale || voter != status.State.MemberId
		}
		return v.replies[voter].GetIsStale()
	}
	membership := status.State.Membership
	return v.RecoveryNumber == 0 && (raftgroup.IsMajority(raftgroup.ListIncomingVoters(membership), isStale) ||
		raftgroup.IsMajority(raftgroup.ListOutgoingVoters(membership), isStale) || v.hasLostCommit(status))
}

// hasLostCommit reports whether all voters have replied, and none has an entry that one of them saw committed.
// That can start to hold in the second phase of the proof, if the entry's last holder loses it.
func (v *Verifier) hasLostCommit(status Status) bool {
	membership := status.State.Membership
	isLost := func(commit *pb.RaftCommittedEntry) bool {
		committed := raftgroup.EntryID{Term: commit.GetTerm(), Index: commit.GetIndex()}
		return commit.GetRecoveryNumber() >= membership.Recovery.GetNumber() &&
			status.LastID.IsBefore(committed) && v.findGreatestLog(slices.Concat(v.listPossibleVoters(status), v.voters)).IsBefore(committed)
	}
	return len(v.ListAwaitedVoters(status)) == 0 && (isLost(status.State.MarkedCommit) ||
		slices.ContainsFunc(membership.Voters, func(voter uint64) bool { return isLost(v.replies[voter].GetMarkedCommit()) }))
}

// RecordReply ignores the reply to another proof. It also ignores one from a voter that RecoveryNumber has not reached, so that
// no member can be elected without knowing of the recovery. The caller must first adopt the membership of reply.
func (v *Verifier) RecordReply(status Status, sender raftgroup.MemberID, reply *pb.RaftStateReply) (isRecorded bool) {
	if reply.Nonce != v.Nonce || reply.Membership.GetRecovery().GetNumber() < v.RecoveryNumber {
		return false
	}
	v.replies[uint64(sender)] = reply
	for _, voter := range v.listPossibleVoters(status) {
		// A node has one member at a time, and the reply's membership has dropped those that it removed.
		// So any other voter on it has done nothing yet, or is forgotten, and answers as an old disk does.
		if member := raftgroup.MemberID(voter); member != sender && member.GetNodeID() == sender.GetNodeID() {
			v.replies[voter] = &pb.RaftStateReply{IsStale: true, MarkedCommit: reply.MarkedCommit}
		}
	}
	return true
}

// RecordSalvagedReply answers for a voter whose log is corrupt, if that log holds nothing that the running voters lack.
func (v *Verifier) RecordSalvagedReply(status Status, voter uint64, reply *pb.RaftStateReply) {
	if last := raftgroup.GetLastID(reply); !status.LastID.IsBefore(last) || !v.findGreatestLog(status.State.Membership.Voters).IsBefore(last) {
		v.replies[voter] = reply
	}
}

// EvaluateReplies ends the first phase once all replies are in. The replica must then move to a term above highestTerm.
// Later replies can only lower requiredLog: the entries that set it may have been uncommitted, and lost in another crash.
func (v *Verifier) EvaluateReplies(status Status) (highestTerm uint64, startsSecondPhase bool) {
	if len(v.ListAwaitedVoters(status)) > 0 || v.HasStaleMajority(status) || isAwaitingTokenHolder(status.State) {
		return 0, false
	}
	if v.hasAllReplies {
		if greatestLog := v.findGreatestLog(v.voters); greatestLog.IsBefore(v.requiredLog) {
			v.requiredLog = greatestLog
		}
		return 0, false
	}
	v.hasAllReplies, v.voters = true, status.State.Membership.Voters
	v.requiredLog, highestTerm = v.findGreatestLog(v.voters), status.State.Term
	for _, reply := range v.replies {
		highestTerm = max(highestTerm, reply.Term)
	}
	return highestTerm, true
}
