package changelog

import (
	"cmp"
	"fmt"
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/genswitch/genswitch/internal/base/pb"
	"github.com/genswitch/genswitch/internal/node/changelog/divergence"
	"github.com/genswitch/genswitch/internal/node/changelog/raftgroup"
	"github.com/genswitch/genswitch/internal/node/changelog/wal"
)

// transferContext marks a vote request that Raft considers even while it has a leader.
const transferContext = "CampaignTransfer"

// diskProof is the progress of a replica whose disk may have lost votes and entries that it
// acknowledged. It has two phases; journal/old-disks.md gives the reasoning.
//
// Until every other voter has replied, the replica takes no part in Raft. Then it moves to a term
// above all of theirs and follows a leader again, but neither campaigns nor supports a candidate
// whose log is before requiredLog. It is proven once its own log has reached requiredLog.
//
// Only the flags in the replica's state are durable: a restart repeats both phases.
type diskProof struct {
	// nonce rejects replies to queries from before the proof started.
	nonce   uint64
	replies map[memberID]*pb.RaftStateReply
	// acceptsLoss means that the operator lets the proof end even if a majority of the disks is stale.
	acceptsLoss   bool
	hasAllReplies bool
	// voters are the voters at the end of the first phase, and requiredLog is the greatest of their logs.
	voters      []uint64
	requiredLog entryID
}

func newDiskProof() *diskProof {
	return &diskProof{nonce: drawNonzeroBits(64), replies: map[memberID]*pb.RaftStateReply{}}
}

func (p *diskProof) findGreatestLog(voters []uint64) (greatest entryID) {
	for _, voter := range voters {
		reply := p.replies[memberID(voter)]
		if last := (raftgroup.GetLastID(reply)); greatest.IsBefore(last) {
			greatest = last
		}
	}
	return greatest
}

// markUnproven returns the records of the changed states.
func (replicas replayedReplicas) markUnproven(isStale bool, markedCommits map[GroupID]*pb.RaftCommittedEntry) ([]wal.Record, error) {
	var records []wal.Record
	for groupID, replica := range replicas {
		switch {
		case replica.state == nil:
			return nil, fmt.Errorf("%w: group %d has no state record", ErrCorrupt, groupID)
		case replica.state.Lifecycle != pb.RaftReplicaState_LIFECYCLE_ACTIVE:
			continue
		case replica.state.Membership == nil:
			// This member may have become a voter since, but it knows no voter to ask.
			replica.state = newTombstone(replica.state, pb.RaftReplicaState_LIFECYCLE_REMOVED)
		default:
			replica.state.Unproven, replica.state.Stale = true, replica.state.Stale || isStale
			replica.state.MarkedCommit = selectLaterCommit(replica.state.MarkedCommit, markedCommits[groupID])
		}
		records = append(records, encodeStateRecord(groupID, replica.state))
	}
	return records, nil
}

// startProof makes a running replica unproven.
func (g *Group) startProof() {
	if !g.isInitialized() {
		g.removeReplica()
		return
	}
	g.proof, g.state.Unproven = newDiskProof(), true
	g.wakeReplica()
	g.barrier.failRounds(g.newNotReadyError(g.findUnreadableReason()))
	g.writeState(nil)
}

func (g *Group) isAwaitingPeers() bool { return g.proof != nil && !g.proof.hasAllReplies }

// listPossibleVoters includes those whose promotion a leader proposed before it stored this node's
// incarnation. They would not learn it from that entry.
func (g *Group) listPossibleVoters() []uint64 {
	voters := slices.Clone(g.state.Membership.Voters)
	for _, reply := range g.proof.replies {
		voters = append(voters, raftgroup.SubtractMembers(reply.ProposedVoters, voters...)...)
	}
	return raftgroup.SubtractMembers(voters, g.state.Membership.Excluded...)
}

// hasStaleMajority reports whether a majority of the voters is known to have lost data. An
// acknowledged entry may then be on no disk, so only an operator can end the proof.
func (g *Group) hasStaleMajority() bool {
	if g.proof == nil || g.proof.acceptsLoss {
		return false
	}
	isStale := func(voter uint64) bool {
		member := memberID(voter)
		isForgotten := member != g.memberID && member.GetNodeID() == g.host.config.NodeID
		return member == g.memberID && g.state.Stale || isForgotten || g.proof.replies[member].GetIsStale()
	}
	return raftgroup.IsMajority(raftgroup.ListIncomingVoters(g.state.Membership), isStale) || raftgroup.IsMajority(raftgroup.ListOutgoingVoters(g.state.Membership), isStale) || g.hasLostCommit()
}

// findAwaitedVoters returns the voters whose reply the first phase still needs.
func (g *Group) findAwaitedVoters() []uint64 {
	if !g.isAwaitingPeers() {
		return nil
	}
	return slices.DeleteFunc(g.listPossibleVoters(), func(voter uint64) bool {
		member := memberID(voter)
		// Another voter on this node is one that this disk has forgotten.
		return member.GetNodeID() == g.host.config.NodeID || g.proof.replies[member] != nil
	})
}

// queryPeers asks for the state of the other replicas, while this one is unproven or has no leader.
// In the second case, the replies tell it if it was removed.
func (g *Group) queryPeers() {
	if g.state.HasConflict {
		return
	}
	query := &pb.RaftStateQuery{}
	if g.proof != nil {
		if g.tick%retryTicks == 0 {
			g.acceptSalvagedReplies()
		}
		g.evaluateReplies()
		query.Nonce, query.Token, query.TokenHolderMemberId = g.proof.nonce, g.state.ShutdownToken, g.state.TokenHolderMemberId
		query.LastTerm, query.LastIndex = g.log.getLastID().Term, g.state.LastIndex
	} else if g.tick-g.leaderContactTick < 2*electionTicks {
		return
	}
	if g.tick%retryTicks == 1 {
		g.sendStateQuery(query)
	}
}

func (g *Group) sendStateQuery(query *pb.RaftStateQuery) {
	nodes := slices.Concat(raftgroup.CollectNodeIDs(raftgroup.ListMembers(g.state.Membership)), raftgroup.CollectNodeIDs(g.findAwaitedVoters()), g.placement.nodes)
	if token := g.state.ShutdownToken; token != nil {
		nodes = append(nodes, NodeID(token.HolderNodeId))
	}
	slices.Sort(nodes)
	for _, nodeID := range slices.Compact(nodes) {
		if nodeID != g.host.config.NodeID {
			g.sendMessage(raftgroup.NewMemberID(nodeID, 0), &pb.RaftMessage{Body: &pb.RaftMessage_Query{Query: query}})
		}
	}
}

// answerQuery replies for this node's replica, proven or not. A node without an initialized one replies
// with an empty log, and with the membership that removed its last one, if it had any.
func (h *Host) answerQuery(origin *pb.RaftIncarnation, query *pb.RaftMessage) {
	group, tombstone := h.findReplica(GroupID(query.GroupId))
	reply := &pb.RaftStateReply{Membership: h.attachIncarnations(tombstone.GetMembership()), IsStale: true}
	response := &pb.RaftMessage{GroupId: query.GroupId, FromMemberId: uint64(raftgroup.NewMemberID(h.config.NodeID, 0)), ToMemberId: query.FromMemberId}
	asker, holder := memberID(query.FromMemberId), memberID(query.GetQuery().TokenHolderMemberId)
	isHolderAwaited, isAdmitted := holder == 0, group == nil
	if group != nil {
		group.update(func() {
			if group.isDetached() {
				reply.Membership, isAdmitted = h.attachIncarnations(group.state.Membership), true
			} else if isAdmitted = group.conflicts.admitMessage(query); isAdmitted {
				reply, response = group.buildStateReply(), group.addressMessage(asker, response)
				isHolderAwaited = isHolderAwaited || holder == group.memberID && group.isHolderStillMember(asker, raftgroup.GetLastID(query.GetQuery()))
				group.countBlockedQuery(asker, query.GetQuery())
			}
		})
	}
	if !isAdmitted {
		return
	}
	if reply.LastIndex == 0 {
		reply.MarkedCommit = h.commits.getCommit(GroupID(query.GroupId))
	}
	if token := query.GetQuery().Token; NodeID(token.GetHolderNodeId()) == h.config.NodeID {
		// If a start may have skipped this holder, only the asker's own mark shows that none has.
		reply.IsTokenRedeemed = h.heldTokens.redeemToken(origin, token) && (isHolderAwaited || origin.Value == token.Incarnation)
	}
	if reply.Nonce = query.GetQuery().Nonce; reply.Membership != nil || reply.Nonce != 0 {
		response.Body = &pb.RaftMessage_Reply{Reply: reply}
		// The asker's incarnation must be durable first.
		h.wal.Append(nil, func([]wal.Location) { h.messenger.queueMessage(asker.GetNodeID(), controlLane, response) })
	}
}

func (g *Group) buildStateReply() *pb.RaftStateReply {
	last := g.log.getLastID()
	membership := cmp.Or(g.findCommittedMembership(), g.state.PreviousMembership)
	reply := &pb.RaftStateReply{
		Term: g.state.Term, LastTerm: last.Term, LastIndex: last.Index, Membership: g.host.attachIncarnations(membership),
		IsStale: g.state.Stale || !g.isInitialized(), MarkedCommit: g.state.MarkedCommit,
	}
	for _, proposed := range g.log.readMemberships(membership.GetIndex(), g.state.LastIndex) {
		reply.ProposedVoters = append(reply.ProposedVoters, raftgroup.SubtractMembers(proposed.Voters, membership.GetVoters()...)...)
	}
	return reply
}

func (g *Group) receiveStateReply(sender memberID, reply *pb.RaftStateReply) {
	if g.mayRemoveLastCopy(sender, reply) {
		return
	}
	g.learnMembership(reply.Membership)
	if !g.isStopped && g.proof != nil && reply.Nonce == g.proof.nonce && !g.precedesRecovery(reply) {
		g.proof.replies[sender] = reply
		for _, voter := range g.listPossibleVoters() {
			// A node has one member at a time, and the reply's membership has dropped those that it removed.
			// So any other voter on it has done nothing yet, or is forgotten, and answers as an old disk does.
			if member := memberID(voter); member != sender && member.GetNodeID() == sender.GetNodeID() {
				g.proof.replies[member] = &pb.RaftStateReply{IsStale: true, MarkedCommit: reply.MarkedCommit}
			}
		}
		if g.settleToken(sender, reply); !g.isStopped && g.proof != nil {
			g.evaluateReplies()
		}
	}
}

// mayRemoveLastCopy reports whether reply removes this learner, but is not from a member that has its committed
// entries. A tombstone does not show that any member still exists, and a recovery can continue from a learner.
func (g *Group) mayRemoveLastCopy(sender memberID, reply *pb.RaftStateReply) bool {
	return g.isLearner() && !raftgroup.ContainsMember(raftgroup.MergeMemberships(g.state.Membership, reply.Membership), g.memberID) &&
		(!raftgroup.ContainsMember(reply.Membership, sender) || raftgroup.GetLastID(reply).IsBefore(g.log.getCommitID()))
}

// evaluateReplies ends the first phase once all replies are in. Later replies can only lower
// requiredLog: the entries that set it may have been uncommitted, and lost in another crash.
func (g *Group) evaluateReplies() {
	if len(g.findAwaitedVoters()) > 0 || g.hasStaleMajority() || g.isAwaitingTokenHolder() {
		return
	}
	if !g.proof.hasAllReplies {
		g.proof.voters = g.state.Membership.Voters
	}
	greatestLog := g.proof.findGreatestLog(g.proof.voters)
	highestTerm := g.state.Term
	for _, reply := range g.proof.replies {
		highestTerm = max(highestTerm, reply.Term)
	}
	if !g.proof.hasAllReplies {
		g.proof.hasAllReplies, g.proof.requiredLog = true, greatestLog
		g.state.ShutdownToken, g.state.Unproven = nil, true
		g.adoptTermAsVoted(highestTerm + divergence.MinTermJump + drawNonzeroBits(divergence.TermJumpBits))
	} else if greatestLog.IsBefore(g.proof.requiredLog) {
		g.proof.requiredLog = greatestLog
	}
}

// adoptTermAsVoted moves to term and spends its vote, by granting it to this member. The term is above
// that of any existing leader, whose Match for this member may be too high and never falls: that
// leader steps down when it sees the term.
func (g *Group) adoptTermAsVoted(term uint64) {
	last := g.log.getLastID()
	g.stepRaft(convertToRaftMessage(g.memberID, g.memberID, &pb.RaftProtocolMessage{
		Type: int32(raftpb.MsgVote), Term: term, LogTerm: last.Term, Index: last.Index, Context: []byte(transferContext),
	}))
	g.leaderContactTick, g.earlyCampaignEndTick = g.tick, g.tick+electionTicks
}

// finishProof ends the second phase once the log has caught up. The record that clears the flag
// follows the adopted term and the entries, so it is never durable without them.
func (g *Group) finishProof() {
	if g.proof != nil && g.proof.hasAllReplies && !g.log.getLastID().IsBefore(g.proof.requiredLog) {
		g.logger.Info("replica is proven", "term", g.state.Term, "last_index", g.state.LastIndex)
		if g.state.Stale && !g.proof.acceptsLoss {
			g.state.StaleIndex = g.state.LastIndex
		}
		g.state.Stale, g.state.MarkedCommit = false, nil
		g.proof, g.state.Unproven, g.state.ProvenIndex = nil, false, g.state.LastIndex
		g.writeState(nil)
	}
}
