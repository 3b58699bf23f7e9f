package changelog

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/genswitch/genswitch/internal/base/pb"
	"github.com/genswitch/genswitch/internal/node/changelog/freshness"
	"github.com/genswitch/genswitch/internal/node/changelog/raftgroup"
)

// A reboot removes the high-water mark, and a proof needs every voter. So a node that stops while
// another voter is down leaves its mark with a running voter instead: a token that only one later start
// can redeem. The replica does nothing between writing the token and redeeming it, with or without a
// reboot, so the disk that redeems it is current. journal/old-disks.md has the argument.

// shutdownAttemptCount limits the probes and deposits for one node. A pause of this process, however long, fails only one.
const shutdownAttemptCount = 3

// DepositShutdownTokens stops the replicas that have an unreachable voter, and lets them return without
// that voter after a reboot. Call it last before Close. Only ctx limits its wait for the write of a token.
func (h *Host) DepositShutdownTokens(ctx context.Context) {
	responses, tokens := h.probeOtherVoters(ctx), map[NodeID]*pb.RaftShutdownToken{}
	_, segment := h.wal.GetSegmentRange()
	// An entry that is being applied can create a child, which needs a token too.
	for tick, isPending := int64(0), true; isPending && tick < h.timing.LeaderlessTicks && ctx.Err() == nil; tick++ {
		groups := h.GetGroups()
		isPending = false
		for _, g := range groups {
			g.update(func() {
				holder := g.freshness.chooseTokenHolder(responses)
				if g.applier.isPaused = holder != 0; holder == 0 {
					return
				}
				if g.snapshots.incoming != nil {
					g.snapshots.incoming.cancelTransfer()
				}
				// The children that a snapshot lists exist before its restore.
				if (g.applier.isApplying || g.snapshots.incoming != nil) && !g.isRestoring() {
					isPending = true
					return
				}
				token := &pb.RaftShutdownToken{HolderNodeId: uint64(holder.GetNodeID()), Incarnation: uint64(h.incarnations.own), Segment: uint64(segment)}
				tokens[holder.GetNodeID()] = token
				g.freshness.stopWithToken(token, holder)
			})
		}
		isPending = (isPending || !slices.Equal(groups, h.GetGroups())) && h.waitForTicks(1)
	}
	var timeout <-chan time.Time
	if len(tokens) == 0 {
		timeout = time.After(h.timing.ConvertToDuration(2 * h.timing.ElectionTicks))
	}
	select {
	case <-h.appendRecords():
	case <-timeout:
		return
	case <-h.context.Done():
		return
	case <-ctx.Done():
		return
	}
	var deposits sync.WaitGroup
	for holder, token := range tokens {
		deposits.Go(func() {
			var err error
			for range shutdownAttemptCount {
				if err = h.depositToken(ctx, holder, token); err == nil {
					return
				}
			}
			h.config.Logger.Warn("cannot deposit a shutdown token: after a reboot, replicas wait for all voters", "node", holder, "error", err)
		})
	}
	deposits.Wait()
}

func (h *Host) depositToken(ctx context.Context, holder NodeID, token *pb.RaftShutdownToken) error {
	client, envelope, err := h.messenger.connectToNode(holder)
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, h.timing.ConvertToDuration(2*h.timing.ElectionTicks))
	defer cancel()
	_, err = client.DepositToken(ctx, &pb.RaftDepositTokenRequest{Envelope: envelope, Token: token})
	return err
}

// chooseTokenHolder returns a running voter that no change in the log removes, preferably a placed one. It returns 0
// if there is none or this replica needs no token. A learner needs one too, since its promotion can commit without it.
func (f *freshnessCheck) chooseTokenHolder(responses map[NodeID]*pb.RaftProbeResponse) memberID {
	g := f.group
	voters := g.state.Membership.GetVoters()
	isUnreachable := func(voter uint64) bool {
		return memberID(voter) != g.memberID && responses[memberID(voter).GetNodeID()] == nil
	}
	if !f.isProven() || g.isRemoved || !slices.ContainsFunc(voters, isUnreachable) {
		return 0
	}
	candidates := raftgroup.ListIncomingVoters(g.findMembershipAt(g.state.LastIndex))
	placed := slices.DeleteFunc(slices.Clone(candidates), func(voter uint64) bool { return !g.placement.isMemberPlaced(voter) })
	for _, voter := range append(placed, candidates...) {
		if response := responses[memberID(voter).GetNodeID()]; response != nil && !response.IsStopping {
			return memberID(voter)
		}
	}
	return 0
}

// stopWithToken lets a later start skip a removed holder only if both halves of the membership need either voter.
// The holder's log may get one more change than this one, and isHolderStillMember must hold after it too.
func (f *freshnessCheck) stopWithToken(token *pb.RaftShutdownToken, holder memberID) {
	g := f.group
	last := g.findMembershipAt(g.state.LastIndex)
	g.state.ShutdownToken, g.state.TokenHolderMemberId = token, 0
	if freshness.NeedsEitherVoter(raftgroup.ListOutgoingVoters(last), g.memberID, holder) && freshness.NeedsEitherVoter(raftgroup.ListIncomingVoters(last), g.memberID, holder) {
		g.state.TokenHolderMemberId = uint64(holder)
	}
	g.writeState(nil)
	g.stopReplica()
}

// isHolderStillMember reports whether this replica, which the token of owner names as TokenHolderMemberId, cannot have
// been removed, so that no start has stopped waiting for it.
//
// A majority of a membership's outgoing voters must acknowledge that membership, any other in its stead, and the next
// one. So while owner is stopped, the holder's log gets every change up to the first for which the result is false.
// If that log is not past ownerLast, it has got none, although it may lack the membership that the token relies on.
func (f *freshnessCheck) isHolderStillMember(owner memberID, ownerLast entryID) bool {
	g := f.group
	return f.isProven() && (!ownerLast.IsBefore(g.log.getLastID()) || freshness.NeedsEitherVoter(raftgroup.ListOutgoingVoters(g.findMembershipAt(g.state.LastIndex)), owner, g.memberID))
}

// probeOtherVoters returns the responses that arrive within an election timeout. It includes proposed voters.
// It repeats the probes of each group in which no possible holder has responded.
func (h *Host) probeOtherVoters(ctx context.Context) map[NodeID]*pb.RaftProbeResponse {
	var mutex sync.Mutex
	var probes sync.WaitGroup
	responses := map[NodeID]*pb.RaftProbeResponse{}
	hasResponded := func(nodeID NodeID) bool { return responses[nodeID] != nil }
	for range shutdownAttemptCount {
		var voters []uint64
		for _, g := range h.GetGroups() {
			g.update(func() {
				if last := g.findMembershipAt(g.state.LastIndex); !slices.ContainsFunc(raftgroup.CollectNodeIDs(raftgroup.ListIncomingVoters(last)), hasResponded) {
					voters = raftgroup.UniteMembers(voters, raftgroup.UniteMembers(g.state.Membership.GetVoters(), last.GetVoters()))
				}
			})
		}
		for _, nodeID := range slices.DeleteFunc(raftgroup.CollectNodeIDs(voters), func(nodeID NodeID) bool { return nodeID == h.config.NodeID || hasResponded(nodeID) }) {
			probes.Go(func() {
				ctx, cancel := context.WithTimeout(ctx, h.timing.ConvertToDuration(h.timing.ElectionTicks))
				defer cancel()
				response := h.reachability.probeMember(ctx, nodeID)
				mutex.Lock()
				defer mutex.Unlock()
				responses[nodeID] = response
			})
		}
		probes.Wait()
	}
	return responses
}

// settleToken handles a reply to this replica's proof.
func (f *freshnessCheck) settleToken(sender memberID, reply *pb.RaftStateReply) {
	g := f.group
	if g.state.ShutdownToken == nil {
		return
	}
	isSettled, isProven := f.verifier.SettleToken(f.getStatus(), g.findMembershipAt(g.state.LastIndex), sender, reply)
	if !isSettled {
		return
	}
	if g.state.ShutdownToken, g.state.Unproven = nil, !isProven; isProven {
		g.logger.Info("replica is proven by its shutdown token")
		f.verifier, g.state.MarkedCommit, g.leaderContactTick = nil, nil, g.tick
	}
	g.writeState(nil)
}
