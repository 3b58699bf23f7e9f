package changelog

import (
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/genswitch/genswitch/internal/base/pb"
)

// peerState is what a replica knows about another member, beyond Raft's own progress tracking.
type peerState struct {
	fitness
	appendFlow
	contactTick int64
	// healthySinceTick starts the period in which the peer has been responsive and caught up.
	healthySinceTick int64
	isCatchingUp     bool
	isQuiescent      bool
	lastHeartbeat    sentHeartbeat
	// absentCount is the number of consecutive reports that the peer's node does not have it.
	absentCount int
	// blockedQueryCount is the number of consecutive queries that countBlockedQuery has counted.
	blockedQueryCount int
	isSendingSnapshot bool
	snapshotProgress  snapshotProgress
	// snapshotIndex is the index of the last snapshot for the peer, which is later than Raft assumes.
	snapshotIndex uint64
	// matchIndex is the end of the peer's log. progressTick is when it last grew or was current, or a snapshot advanced.
	matchIndex   uint64
	progressTick int64
	// The last acknowledgement that was sent to the peer.
	acknowledged        entryID
	acknowledgementTick int64
}

func (p *peerState) resetHealth(tick int64) {
	p.healthySinceTick, p.progressTick, p.absentCount, p.blockedQueryCount = tick, tick, 0, 0
}

func (g *Group) getPeer(member memberID) *peerState {
	peer := g.peers[member]
	if peer == nil {
		peer = &peerState{contactTick: g.tick, healthySinceTick: g.tick, progressTick: g.tick}
		g.peers[member] = peer
	}
	return peer
}

// addressMessage sets the fields that all messages of this replica have, and returns message.
func (g *Group) addressMessage(recipient memberID, message *pb.RaftMessage) *pb.RaftMessage {
	message.GroupId, message.FromMemberId, message.ToMemberId = uint32(g.id), uint64(g.memberID), uint64(recipient)
	message.CommitTerm, message.CommitIndex, message.RecoveryNumber = g.log.getTerm(g.state.CommitIndex), g.state.CommitIndex, g.getRecoveryNumber()
	return message
}

// sendMessage does nothing for a detached replica, whose commits are not those of the group.
func (g *Group) sendMessage(recipient memberID, message *pb.RaftMessage) {
	if !g.isDetached() {
		g.host.messenger.queueMessage(recipient.GetNodeID(), controlLane, g.addressMessage(recipient, message))
	}
}

// deliverMessage passes one of Raft's messages to its recipient.
func (g *Group) deliverMessage(message *raftpb.Message) {
	recipient, messageType := memberID(message.GetTo()), message.GetType()
	switch {
	case recipient == g.memberID:
		g.stepRaft(message)
		return
	case recipient == 0 || g.isDetached():
		return // See commitThrough.
	case g.digests.isOutvoted || g.state.HasConflict:
		return
	case messageType == raftpb.MsgSnap:
		g.startSnapshotTransfer(recipient)
		return
	case (g.proof != nil || g.isEmpty()) && (messageType == raftpb.MsgPreVote || messageType == raftpb.MsgVote):
		return // This replica may lack entries that it acknowledged, or the group's initial state.
	case messageType == raftpb.MsgPreVote && g.tick < g.progress.nextCampaignTick:
		return
	case messageType == raftpb.MsgHeartbeat && len(message.GetContext()) == 0 && !g.recordHeartbeat(g.getPeer(recipient)):
		return
	case messageType == raftpb.MsgHeartbeat && g.barrier.soleRecipient != 0 && recipient != g.barrier.soleRecipient:
		return
	case messageType == raftpb.MsgAppResp && !message.GetReject():
		// An append that only advances the commit index gets the previous response again. A lost
		// response is still repeated, after retryTicks.
		peer, acknowledged := g.getPeer(recipient), entryID{Term: message.GetTerm(), Index: message.GetIndex()}
		if peer.acknowledged == acknowledged && g.tick-peer.acknowledgementTick < retryTicks {
			return
		}
		peer.acknowledged, peer.acknowledgementTick = acknowledged, g.tick
	}
	body := convertFromRaftMessage(message)
	body.IsCatchingUp, body.IsQuiescent = g.isCatchingUp(), g.isQuiescent
	body.IsReplicationSuspended = g.isReplicationSuspended(g.getPeer(recipient))
	body.NeedsSnapshot = g.redaction.needsSnapshot(g.state.LastIndex)
	g.measureFitness().encodeInto(body)
	if messageType == raftpb.MsgReadIndex && memberID(message.GetFrom()) == g.memberID && g.proof == nil && !g.needsHeartbeat() {
		// See answerReadIndex. Raft does not use this field of the request.
		body.LogTerm = g.node.BasicStatus().GetTerm()
	}
	outgoing := g.addressMessage(recipient, &pb.RaftMessage{Body: &pb.RaftMessage_Protocol{Protocol: body}})
	// A forwarded MsgReadIndex names its origin, not this member.
	if outgoing.FromMemberId = message.GetFrom(); memberID(message.GetFrom()) == g.memberID {
		outgoing.Digest = g.digests.describeDigest(recipient, false)
	}
	if messageType != raftpb.MsgApp {
		g.host.messenger.queueMessage(recipient.GetNodeID(), controlLane, outgoing)
		return
	}
	g.sendAppend(recipient, outgoing)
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
			group.digests.receiveDigest(sender, message.Digest)
			switch body := message.Body.(type) {
			case *pb.RaftMessage_Protocol:
				if sender == group.leader {
					group.redaction.leaderCommitIndex = message.CommitIndex
				}
				group.receiveProtocolMessage(sender, body.Protocol)
			case *pb.RaftMessage_Reply:
				group.receiveStateReply(sender, body.Reply)
			case *pb.RaftMessage_MemberAbsent:
				peer := group.getPeer(sender)
				peer.absentCount, peer.lastHeartbeat.isUnanswered = peer.absentCount+1, false
			case *pb.RaftMessage_Wake:
				group.wakeReplica()
			}
		})
	case raftpb.MessageType(message.GetProtocol().GetType()) == raftpb.MsgHeartbeat:
		h.messenger.queueMessage(sender.GetNodeID(), controlLane, &pb.RaftMessage{
			GroupId: message.GroupId, FromMemberId: message.ToMemberId, ToMemberId: message.FromMemberId,
			Body: &pb.RaftMessage_MemberAbsent{MemberAbsent: &pb.RaftEmpty{}},
		})
	}
}

// acceptsMessagesFrom reports whether Raft may see any message of sender.
func (g *Group) acceptsMessagesFrom(sender memberID) bool {
	return !g.isAwaitingPeers() && !g.digests.isOutvoted && !g.state.HasConflict && !slices.Contains(g.state.Membership.GetExcluded(), uint64(sender))
}

func (g *Group) receiveProtocolMessage(sender memberID, body *pb.RaftProtocolMessage) {
	if !g.acceptsMessagesFrom(sender) {
		return
	}
	peer := g.getPeer(sender)
	peer.contactTick, peer.absentCount, peer.blockedQueryCount = g.tick, 0, 0
	peer.isCatchingUp, peer.fitness = body.IsCatchingUp, decodeFitness(body)
	if sender == g.leader {
		g.isSuspended = body.IsReplicationSuspended
	}
	if body.NeedsSnapshot && g.isLeader() {
		g.startSnapshotTransfer(sender)
	}
	g.followQuiescence(peer, body)
	isCurrentTerm := body.Term >= g.state.Term
	switch raftpb.MessageType(body.Type) {
	case raftpb.MsgHeartbeat:
		if isCurrentTerm && body.Commit > g.state.LastIndex {
			g.logger.Error("the log lacks acknowledged entries", "last_index", g.state.LastIndex, "commit_index", body.Commit)
			g.state.Stale = true
			g.startProof()
			// The machine was rolled back with its memory, so its other replicas are old too.
			later := g.host.describeIncarnation()
			later.Value = uint64(g.host.incarnations.own.drawSuccessor())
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
		g.barrier.lastResponder = sender
	case raftpb.MsgPreVote, raftpb.MsgVote:
		g.voteRequests.recordRequest(g.tick)
		if g.proof != nil && (entryID{Term: body.LogTerm, Index: body.Index}).IsBefore(g.proof.requiredLog) {
			return
		}
	case raftpb.MsgTimeoutNow:
		if g.proof != nil {
			return
		}
	case raftpb.MsgReadIndex:
		if !g.canRequestReadIndex() || g.answerReadIndex(sender, body) {
			return
		}
	case raftpb.MsgPreVoteResp, raftpb.MsgVoteResp, raftpb.MsgReadIndexResp:
	default:
		return // No peer sends the other types in a batch.
	}
	g.stepRaft(convertToRaftMessage(sender, g.memberID, body))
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
	message := &raftpb.Message{
		Type: (*raftpb.MessageType)(&body.Type), From: new(uint64(sender)), To: new(uint64(recipient)),
		Term: &body.Term, LogTerm: &body.LogTerm, Index: &body.Index, Commit: &body.Commit,
		Reject: &body.Reject, RejectHint: &body.RejectHint, Context: body.Context,
		Entries: make([]*raftpb.Entry, len(body.Entries)),
	}
	for i, entry := range body.Entries {
		message.Entries[i] = &raftpb.Entry{Type: (*raftpb.EntryType)(&entry.Type), Term: &entry.Term, Index: &entry.Index, Data: entry.Data}
	}
	return message
}

func isAppendWithEntries(message *pb.RaftMessage) bool {
	body := message.GetProtocol()
	return raftpb.MessageType(body.GetType()) == raftpb.MsgApp && offersEntries(body)
}
