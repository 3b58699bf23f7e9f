package changelog

import (
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/genswitch/genswitch/internal/base/pb"
	"github.com/genswitch/genswitch/internal/node/changelog/leadership"
	"github.com/genswitch/genswitch/internal/node/changelog/raftnode"
	"github.com/genswitch/genswitch/internal/node/changelog/readround"
)

// messageExchange filters and completes the messages between the Raft node of a replica and its peers.
type messageExchange struct{ group *Group }

// addressMessage sets the fields that all messages of this replica have, and returns message.
func (m *messageExchange) addressMessage(recipient memberID, message *pb.RaftMessage) *pb.RaftMessage {
	g := m.group
	message.GroupId, message.FromMemberId, message.ToMemberId = uint32(g.id), uint64(g.memberID), uint64(recipient)
	message.CommitTerm, message.CommitIndex, message.RecoveryNumber = g.log.getTerm(g.state.CommitIndex), g.state.CommitIndex, g.getRecoveryNumber()
	return message
}

// sendMessage does nothing for a detached replica, whose commits are not those of the group.
func (m *messageExchange) sendMessage(recipient memberID, message *pb.RaftMessage) {
	if !m.group.isDetached() {
		m.group.host.messenger.queueMessage(recipient.GetNodeID(), highPriority, m.addressMessage(recipient, message))
	}
}

// deliverMessage passes one of Raft's messages to its recipient.
func (m *messageExchange) deliverMessage(message *raftpb.Message) {
	g := m.group
	recipient, messageType := memberID(message.GetTo()), message.GetType()
	switch {
	case recipient == g.memberID:
		g.node.StepMessage(message)
		return
	case g.isDetached() || raftnode.IsResponseToForgedMessage(message):
		return
	case g.digests.isOutvoted || g.state.HasConflict:
		return
	case messageType == raftpb.MsgSnap:
		g.snapshots.startSnapshotTransfer(recipient)
		return
	case (!g.freshness.isProven() || g.isEmpty()) && (messageType == raftpb.MsgPreVote || messageType == raftpb.MsgVote):
		return // This replica may lack entries that it acknowledged, or the group's initial state.
	case messageType == raftpb.MsgPreVote && !g.leadership.policy.AllowsCampaign(g.tick):
		return
	case messageType == raftpb.MsgPreVote:
		g.leadership.hasYieldedCampaign = false
	case messageType == raftpb.MsgHeartbeat && !g.quiescence.recordHeartbeat(g.getPeer(recipient)):
		return
	case messageType == raftpb.MsgAppResp && !message.GetReject():
		// An append that only advances the commit index gets the previous response again. A lost
		// response is still repeated, after g.timing.RetryTicks.
		peer, acknowledged := g.getPeer(recipient), entryID{Term: message.GetTerm(), Index: message.GetIndex()}
		if peer.acknowledged == acknowledged && g.tick-peer.acknowledgementTick < g.timing.RetryTicks {
			return
		}
		peer.acknowledged, peer.acknowledgementTick = acknowledged, g.tick
	}
	body := convertFromRaftMessage(message)
	body.IsCatchingUp, body.IsQuiescent = g.isCatchingUp(), g.quiescence.isQuiescent
	body.IsReplicationSuspended = g.space.isReplicationSuspended(g.getPeer(recipient))
	body.NeedsSnapshot, body.MissingCommitIndex = g.redaction.needsSnapshot(g.state.LastIndex), g.getMissingCommitIndex()
	g.leadership.measureHealth().EncodeInto(body)
	outgoing := m.addressMessage(recipient, &pb.RaftMessage{Body: &pb.RaftMessage_Protocol{Protocol: body}, Digest: g.digests.describeDigest(recipient, 0)})
	if messageType != raftpb.MsgApp {
		g.host.messenger.queueMessage(recipient.GetNodeID(), highPriority, outgoing)
		return
	}
	m.sendAppend(recipient, outgoing)
}

// receiveMessage routes a message from another node.
func (h *Host) receiveMessage(origin *pb.RaftIncarnation, message *pb.RaftMessage) {
	group := h.GetGroup(GroupID(message.GroupId))
	sender := memberID(message.FromMemberId)
	switch {
	case message.GetQuery() != nil:
		h.answerQuery(origin, message)
	case group != nil && group.memberID == memberID(message.ToMemberId):
		group.updateWithoutFlush(func() {
			// Under the group's mutex, no message of a fenced copy can follow the reply to its successor's proof.
			if h.incarnations.isFenced(origin) || group.isDetached() || !group.conflicts.admitMessage(message) {
				return
			}
			group.digests.receiveDigest(sender, message)
			switch body := message.Body.(type) {
			case *pb.RaftMessage_Protocol:
				if sender == group.leader {
					group.redaction.leaderCommitIndex = message.CommitIndex
				}
				group.messages.receiveProtocolMessage(sender, body.Protocol)
			case *pb.RaftMessage_Reply:
				group.freshness.receiveStateReply(sender, body.Reply)
			case *pb.RaftMessage_MemberAbsent:
				peer := group.getPeer(sender)
				peer.absentCount, peer.lastHeartbeat.isUnanswered = peer.absentCount+1, false
			case *pb.RaftMessage_Wake:
				group.quiescence.wakeReplica()
			default:
				group.messages.receiveQuorumMessage(origin, message)
			}
		})
	case raftpb.MessageType(message.GetProtocol().GetType()) == raftpb.MsgHeartbeat:
		h.messenger.queueMessage(sender.GetNodeID(), highPriority, &pb.RaftMessage{
			GroupId: message.GroupId, FromMemberId: message.ToMemberId, ToMemberId: message.FromMemberId,
			Body: &pb.RaftMessage_MemberAbsent{MemberAbsent: &pb.RaftEmpty{}},
		})
	}
}

// acceptsMessagesFrom reports whether Raft may see any message of sender.
func (m *messageExchange) acceptsMessagesFrom(sender memberID) bool {
	g := m.group
	return !g.freshness.isAwaitingPeers() && !g.digests.isOutvoted && !g.state.HasConflict && !slices.Contains(g.state.Membership.GetExcluded(), uint64(sender))
}

// receiveQuorumMessage handles a message of a read barrier, or one with only a digest. Any two members exchange those.
func (m *messageExchange) receiveQuorumMessage(origin *pb.RaftIncarnation, message *pb.RaftMessage) {
	g, sender := m.group, memberID(message.FromMemberId)
	if m.acceptsMessagesFrom(sender) && message.RecoveryNumber == g.getRecoveryNumber() {
		m.learnCommit(entryID{Term: message.CommitTerm, Index: message.CommitIndex})
	}
	if !m.acceptsMessagesFrom(sender) {
		return
	}
	if request := message.GetBarrierRequest(); request != nil {
		g.barrier.answerRequest(sender, request)
	} else if reply := message.GetBarrierReply(); reply != nil {
		g.barrier.receiveReply(readround.Reply{RaftBarrierReply: reply, Sender: sender, Origin: incarnation(origin.GetValue())})
	}
}

// learnCommit takes the last committed entry of a peer, so that followers can apply and confirm it while their leader is stalled.
func (m *messageExchange) learnCommit(commit entryID) {
	switch g := m.group; {
	case g.log.containsIndex(commit.Index) && g.log.getTerm(commit.Index) == commit.Term:
		g.commitThrough(commit.Index)
	case g.isLeader() && commit.Term == g.state.Term && commit.Index > g.state.LastIndex:
		g.conflicts.recordConflict(g.getRecoveryNumber()) // This leader has lost entries that it committed.
	}
}

func (m *messageExchange) receiveProtocolMessage(sender memberID, body *pb.RaftProtocolMessage) {
	g := m.group
	if !m.acceptsMessagesFrom(sender) {
		return
	}
	peer := g.getPeer(sender)
	peer.contactTick, peer.graceEndTick, peer.absentCount, peer.blockedQueryCount = g.tick, 0, 0, 0
	peer.isCatchingUp, peer.health = body.IsCatchingUp, leadership.DecodeHealth(body)
	if sender == g.leader {
		g.space.isSuspended = body.IsReplicationSuspended
	}
	if body.Term == g.state.Term {
		g.commitMissingEntry(sender, body.MissingCommitIndex)
	}
	if body.NeedsSnapshot && g.isLeader() {
		g.snapshots.startSnapshotTransfer(sender)
	}
	g.quiescence.followQuiescence(peer, body)
	isCurrentTerm := body.Term >= g.state.Term
	switch raftpb.MessageType(body.Type) {
	case raftpb.MsgHeartbeat:
		if isCurrentTerm && body.Commit > g.state.LastIndex {
			g.logger.Error("the log lacks acknowledged entries", "last_index", g.state.LastIndex, "commit_index", body.Commit)
			g.state.Stale = true
			g.freshness.startProof(0)
			// The machine was rolled back with its memory, so its other replicas are old too.
			later := g.host.describeIncarnation()
			later.Value = uint64(g.host.incarnations.own.GetSuccessor(uint32(drawNonzeroBits(32))))
			g.host.stopAsFenced(later)
			return
		}
		if isCurrentTerm {
			g.leaderContactTick = g.tick
		}
	case raftpb.MsgApp:
		if isCurrentTerm {
			g.leaderContactTick = g.tick
		}
		if offersEntries(body) && (g.host.backlog.IsApplyQueueFull(g.countCommittedBacklog()) || g.redaction.needsSnapshot(g.state.LastIndex)) {
			return
		}
	case raftpb.MsgAppResp:
		if peer.throttleEndTick = 0; !body.Reject {
			peer.acknowledgedIndex = body.Index
		}
		if g.isLeader() && body.Term > g.state.Term {
			// Usually a member has proven its disk. A new term resets its Match, so get one quickly.
			defer func() { _ = g.node.Campaign() }()
		}
	case raftpb.MsgHeartbeatResp:
		if g.tick < peer.throttleEndTick {
			return
		}
	case raftpb.MsgPreVote, raftpb.MsgVote:
		if g.leadership.policy.RecordVoteRequest(g.tick); raftpb.MessageType(body.Type) == raftpb.MsgPreVote {
			g.leadership.recordPreVoteRequest(sender, body)
		}
		if !g.freshness.isProven() && !g.freshness.verifier.IsLogSufficient(entryID{Term: body.LogTerm, Index: body.Index}) {
			return
		}
	case raftpb.MsgTimeoutNow:
		if !g.freshness.isProven() {
			return
		}
	case raftpb.MsgPreVoteResp:
		if g.leadership.hasYieldedCampaign && !body.Reject {
			return
		}
	case raftpb.MsgVoteResp:
	default:
		return // No peer sends the other types in a batch.
	}
	g.node.StepMessage(convertToRaftMessage(sender, g.memberID, body))
}

func convertFromRaftMessage(message *raftpb.Message) *pb.RaftProtocolMessage {
	body := &pb.RaftProtocolMessage{
		Type: int32(message.GetType()), Term: message.GetTerm(), LogTerm: message.GetLogTerm(), Index: message.GetIndex(),
		Commit: message.GetCommit(), Reject: message.GetReject(), RejectHint: message.GetRejectHint(), Context: message.GetContext(),
		Entries: make([]*pb.RaftEntry, len(message.GetEntries())),
	}
	for i, entry := range message.GetEntries() {
		body.Entries[i] = &pb.RaftEntry{Type: int32(entry.GetType()), Term: entry.GetTerm(), Index: entry.GetIndex(), Data: entry.GetData()}
	}
	return body
}

// convertToRaftMessage returns a message that points into body.
func convertToRaftMessage(sender, recipient memberID, body *pb.RaftProtocolMessage) *raftpb.Message {
	return &raftpb.Message{
		Type: (*raftpb.MessageType)(&body.Type), From: new(uint64(sender)), To: new(uint64(recipient)),
		Term: &body.Term, LogTerm: &body.LogTerm, Index: &body.Index, Commit: &body.Commit,
		Reject: &body.Reject, RejectHint: &body.RejectHint, Context: body.Context,
		Entries: convertToRaftEntries(body.Entries),
	}
}

// convertToRaftEntries returns entries that point into sources.
func convertToRaftEntries(sources []*pb.RaftEntry) []*raftpb.Entry {
	entries := make([]*raftpb.Entry, len(sources))
	for i, source := range sources {
		entries[i] = &raftpb.Entry{Type: (*raftpb.EntryType)(&source.Type), Term: &source.Term, Index: &source.Index, Data: source.Data}
	}
	return entries
}

func isAppendWithEntries(message *pb.RaftMessage) bool {
	body := message.GetProtocol()
	return raftpb.MessageType(body.GetType()) == raftpb.MsgApp && offersEntries(body)
}
