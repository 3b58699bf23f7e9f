// Package raftnode adds the operations that raft.RawNode lacks. Most forge a message, and so depend on behavior that Raft does not
// document. The tests state that behavior, so that they fail if an upgrade changes it. No other package forges a message.
package raftnode

import (
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/genswitch/genswitch/internal/base/pb"
	"github.com/genswitch/genswitch/internal/node/changelog/raftgroup"
)

const (
	// transferContext marks a vote request that Raft considers even while it has a leader.
	transferContext = "CampaignTransfer"
	// forgedContext marks a forged heartbeat. Raft copies it to the response.
	forgedContext = "local"
)

// Node is a raft.RawNode with further operations. It is not safe for concurrent use.
type Node struct {
	*raft.RawNode
	id raftgroup.MemberID
}

// NewNode is raft.NewRawNode for a Node.
func NewNode(config *raft.Config) (Node, error) {
	node, err := raft.NewRawNode(config)
	return Node{node, raftgroup.MemberID(config.ID)}, err
}

// StepMessage passes message to Raft, whose only errors mean that it has ignored the message.
func (n Node) StepMessage(message *raftpb.Message) { _ = n.Step(message) }

func newMessage(messageType raftpb.MessageType, sender, recipient raftgroup.MemberID, term uint64) *raftpb.Message {
	return &raftpb.Message{Type: &messageType, From: new(uint64(sender)), To: new(uint64(recipient)), Term: &term}
}

// IsResponseToForgedMessage reports whether message answers a request that no peer has sent. The caller must discard it.
func IsResponseToForgedMessage(message *raftpb.Message) bool {
	return message.GetTo() == raft.None || message.GetType() == raftpb.MsgHeartbeatResp && len(message.GetContext()) > 0
}

// CommitThrough tells a replica that is no leader that the entry of its log at index is committed. Raft takes a commit index only
// from a leader's message, so this is a heartbeat in the name of the leader of term, or of none if leader is 0.
func (n Node) CommitThrough(leader raftgroup.MemberID, term, index uint64) {
	heartbeat := newMessage(raftpb.MsgHeartbeat, leader, n.id, term)
	heartbeat.Commit, heartbeat.Context = &index, []byte(forgedContext)
	n.StepMessage(heartbeat)
}

// AdoptTerm makes the replica a follower without a leader in term, which must not be before the present one.
func (n Node) AdoptTerm(term uint64) { n.CommitThrough(0, term, 0) }

// AbandonCandidacy makes a candidate a follower, which discards the votes that it has got. Its term and its own vote stay.
func (n Node) AbandonCandidacy() {
	if status := n.BasicStatus(); status.RaftState == raft.StateCandidate {
		n.AdoptTerm(status.GetTerm())
	}
}

// AdoptTermAsVoted moves to a later term, and spends its vote by granting it to this member. last is the end of the log.
func (n Node) AdoptTermAsVoted(term uint64, last raftgroup.EntryID) {
	request := newMessage(raftpb.MsgVote, n.id, n.id, term)
	request.LogTerm, request.Index, request.Context = &last.Term, &last.Index, []byte(transferContext)
	n.StepMessage(request)
}

// StepDown makes the leader of term a follower in the next one, as any response of a later term does. peer must be a member.
func (n Node) StepDown(peer raftgroup.MemberID, term uint64) {
	n.StepMessage(newMessage(raftpb.MsgHeartbeatResp, peer, n.id, term+1))
}

// MarkActive counts peer for the leader's next quorum check. It confirms no entry, and only repeats a new leader's first append.
func (n Node) MarkActive(peer raftgroup.MemberID) {
	n.StepMessage(newMessage(raftpb.MsgHeartbeatResp, peer, n.id, n.BasicStatus().GetTerm()))
}

// AppendWithoutLeader appends entries, which directly follow last, the end of the log. The replica moves from term to that of the
// last entry, if that is later. It commits nothing.
func (n Node) AppendWithoutLeader(term uint64, last raftgroup.EntryID, entries []*raftpb.Entry) {
	request := newMessage(raftpb.MsgApp, 0, n.id, max(term, entries[len(entries)-1].GetTerm()))
	request.LogTerm, request.Index, request.Entries = &last.Term, &last.Index, entries
	n.StepMessage(request)
}

// ProposeEntries is Propose for one or more records, which share the appends to each follower.
func (n Node) ProposeEntries(records [][]byte) error {
	entries := make([]*raftpb.Entry, len(records))
	for i, record := range records {
		entries[i] = &raftpb.Entry{Data: record}
	}
	return n.Step(&raftpb.Message{Type: raftpb.MsgProp.Enum(), From: new(uint64(n.id)), Entries: entries})
}

// SwitchMembership changes Raft's configuration from current to next. Unlike the changes that Raft expects, next may be
// ahead of the log, and may skip memberships.
func (n Node) SwitchMembership(current, next *pb.RaftMembership) {
	for _, change := range raftgroup.PlanConfChanges(current, next) {
		n.ApplyConfChange(change)
	}
}

// NewCampaignRequest returns the message that makes successor, a voter in term, campaign at once, even if its log is behind.
func (n Node) NewCampaignRequest(successor raftgroup.MemberID, term uint64) *raftpb.Message {
	return newMessage(raftpb.MsgTimeoutNow, n.id, successor, term)
}

// NewPreVoteRequest returns a request of this replica, which is in term, that changes the state of neither it nor voter.
func (n Node) NewPreVoteRequest(voter raftgroup.MemberID, term uint64) *raftpb.Message {
	return newMessage(raftpb.MsgPreVote, n.id, voter, term+1)
}
