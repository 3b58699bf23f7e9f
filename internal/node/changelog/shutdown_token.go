package changelog

import (
	"context"
	"slices"
	"sync"

	"github.com/genswitch/genswitch/internal/base/pb"
)

// A reboot removes the high-water mark, and a proof needs every voter. So a node that stops while
// another voter is down leaves its mark with a running voter instead: a token that only one later start
// can redeem. The replica does nothing between writing the token and redeeming it, with or without a
// reboot, so the disk that redeems it is current. journal/old-disks.md has the argument.

// heldTokens holds the last token of each other node. Losing them costs those nodes a full proof.
type heldTokens struct {
	mutex  sync.Mutex
	byNode map[NodeID]heldToken
}

type heldToken struct {
	token *pb.RaftShutdownToken
	// redeemer is 0 until the token is redeemed.
	redeemer incarnation
}

func (t *heldTokens) storeToken(nodeID NodeID, token *pb.RaftShutdownToken) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	// A delayed request must not renew a token that is redeemed.
	held := t.byNode[nodeID].token
	if token.GetIncarnation() > held.GetIncarnation() ||
		token.GetIncarnation() == held.GetIncarnation() && token.GetSegment() > held.GetSegment() {
		t.byNode[nodeID] = heldToken{token: token}
	}
}

// redeemToken reports whether no incarnation but origin has run since token was written.
func (t *heldTokens) redeemToken(origin *pb.RaftIncarnation, token *pb.RaftShutdownToken) bool {
	nodeID, redeemer := NodeID(origin.NodeId), incarnation(origin.Value)
	if origin.Value == token.Incarnation {
		t.storeToken(nodeID, token) // Its own mark vouches for the disk.
	} else if redeemer.getCounter() != incarnation(token.Incarnation).getCounter()+1 {
		return false
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if held := t.byNode[nodeID]; !held.token.EqualVT(token) || held.redeemer != 0 && held.redeemer != redeemer {
		return false
	}
	t.byNode[nodeID] = heldToken{token, redeemer}
	return true
}

// DepositShutdownTokens stops the replicas that have an unreachable voter, and lets them return without
// that voter after a reboot. Call it last before Close. It takes at most two election timeouts.
func (h *Host) DepositShutdownTokens(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, h.convertToDuration(2*electionTicks))
	defer cancel()
	_, segment := h.wal.GetSegmentRange()
	responses, tokens := h.probeOtherVoters(ctx), map[NodeID]*pb.RaftShutdownToken{}
	for _, g := range h.GetGroups() {
		g.update(func() {
			voters := collectNodeIDs(subtractMembers(g.state.Membership.GetVoters(), uint64(g.memberID)))
			isVoter := len(voters) < len(g.state.Membership.GetVoters())
			index := slices.IndexFunc(voters, func(nodeID NodeID) bool { return responses[nodeID] != nil && !responses[nodeID].IsStopping })
			if g.proof != nil || !isVoter || index < 0 ||
				!slices.ContainsFunc(voters, func(nodeID NodeID) bool { return responses[nodeID] == nil }) {
				return
			}
			holder := voters[index]
			tokens[holder] = &pb.RaftShutdownToken{HolderNodeId: uint64(holder), Incarnation: uint64(h.incarnations.own), Segment: uint64(segment)}
			// An entry that is being applied can still create a fork, which the token does not cover.
			g.state.ShutdownToken, g.state.ProvenIndex = tokens[holder], max(g.state.ProvenIndex, g.state.CommitIndex)
			g.writeState(nil)
			g.stopReplica()
		})
	}
	select {
	case <-h.appendRecords():
	case <-ctx.Done():
		return
	}
	var deposits sync.WaitGroup
	for holder, token := range tokens {
		deposits.Go(func() {
			client, envelope, err := h.messenger.connectToNode(holder)
			if err == nil {
				_, err = client.DepositToken(ctx, &pb.RaftDepositTokenRequest{Envelope: envelope, Token: token})
			}
			if err != nil {
				h.config.Logger.Warn("cannot deposit a shutdown token: after a reboot, replicas wait for all voters", "node", holder, "error", err)
			}
		})
	}
	deposits.Wait()
}

// probeOtherVoters returns the responses that arrive within an election timeout.
func (h *Host) probeOtherVoters(ctx context.Context) map[NodeID]*pb.RaftProbeResponse {
	var mutex sync.Mutex
	var probes sync.WaitGroup
	responses := map[NodeID]*pb.RaftProbeResponse{}
	for _, nodeID := range h.listOtherVoterNodes() {
		probes.Go(func() {
			response := h.probeMember(ctx, nodeID)
			mutex.Lock()
			defer mutex.Unlock()
			responses[nodeID] = response
		})
	}
	probes.Wait()
	return responses
}

// isAwaitingTokenHolder is true until the holder answers. A proof that ended without it would leave the
// token valid for a copy of this disk.
func (g *Group) isAwaitingTokenHolder() bool {
	token := g.state.ShutdownToken
	lostNodes := slices.Concat(g.proof.lostNodes, collectNodeIDs(g.state.Membership.Excluded))
	return token != nil && !slices.Contains(lostNodes, NodeID(token.HolderNodeId))
}

// settleToken handles a reply to this replica's proof.
func (g *Group) settleToken(sender memberID, reply *pb.RaftStateReply) {
	holder := NodeID(g.state.ShutdownToken.GetHolderNodeId())
	switch {
	case sender.getNodeID() == holder:
		g.state.ShutdownToken, g.state.Unproven = nil, !reply.IsTokenRedeemed || g.state.Stale || g.proof.acceptsLoss
		if !g.state.Unproven {
			g.logger.Info("replica is proven by its shutdown token")
			g.proof, g.leaderContactTick = nil, g.tick
		}
		g.writeState(nil)
	case g.isAwaitingTokenHolder() && !slices.Contains(collectNodeIDs(g.state.Membership.Voters), holder):
		g.removeReplica() // The holder may never answer. The majority that removed it creates a new member.
	}
}
