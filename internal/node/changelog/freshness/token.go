package freshness

import (
	"slices"
	"sync"

	"github.com/genswitch/genswitch/internal/base/pb"
	"github.com/genswitch/genswitch/internal/node/changelog/raftgroup"
)

// HeldTokens holds the last token of each other node. Losing them costs those nodes a full proof.
type HeldTokens struct {
	mutex  sync.Mutex
	byNode map[raftgroup.NodeID]heldToken
}

type heldToken struct {
	token *pb.RaftShutdownToken
	// redeemer is 0 until the token is redeemed.
	redeemer Incarnation
}

// NewHeldTokens returns an empty table, which is safe for concurrent use.
func NewHeldTokens() *HeldTokens { return &HeldTokens{byNode: map[raftgroup.NodeID]heldToken{}} }

// StoreToken keeps token, unless it has a later one of that node.
func (t *HeldTokens) StoreToken(nodeID raftgroup.NodeID, token *pb.RaftShutdownToken) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	// A delayed request must not renew a token that is redeemed.
	held := t.byNode[nodeID].token
	if token.GetIncarnation() > held.GetIncarnation() ||
		token.GetIncarnation() == held.GetIncarnation() && token.GetSegment() > held.GetSegment() {
		t.byNode[nodeID] = heldToken{token: token}
	}
}

// HasUnredeemedToken reports whether the node has stopped with a token, and has not started since.
func (t *HeldTokens) HasUnredeemedToken(nodeID raftgroup.NodeID) bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.byNode[nodeID].token != nil && t.byNode[nodeID].redeemer == 0
}

// RedeemToken reports whether no incarnation but origin has run since token was written.
func (t *HeldTokens) RedeemToken(origin *pb.RaftIncarnation, token *pb.RaftShutdownToken) bool {
	nodeID, redeemer := raftgroup.NodeID(origin.NodeId), Incarnation(origin.Value)
	if origin.Value == token.Incarnation {
		t.StoreToken(nodeID, token) // Its own mark vouches for the disk.
	} else if redeemer.GetCounter() != Incarnation(token.Incarnation).GetCounter()+1 {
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

// NeedsEitherVoter reports whether both members are among voters, and every majority includes one of them.
func NeedsEitherVoter(voters []uint64, first, second raftgroup.MemberID) bool {
	return len(voters) <= 3 && slices.Contains(voters, uint64(first)) && slices.Contains(voters, uint64(second))
}

// isAwaitingTokenHolder is true until the holder answers. A proof that ended without it would leave the
// token valid for a copy of this disk.
func isAwaitingTokenHolder(state *pb.RaftReplicaState) bool {
	token := state.ShutdownToken
	return token != nil && !slices.Contains(raftgroup.CollectNodeIDs(state.Membership.Excluded), raftgroup.NodeID(token.HolderNodeId))
}

// SettleToken reports whether a recorded reply ends the wait of a replica that has a shutdown token, and whether that proves
// the replica. lastMembership is the last one in its log.
func (v *Verifier) SettleToken(status Status, lastMembership *pb.RaftMembership, sender raftgroup.MemberID, reply *pb.RaftStateReply) (isSettled, isProven bool) {
	state := status.State
	switch holder := raftgroup.MemberID(state.TokenHolderMemberId); {
	case sender.GetNodeID() == raftgroup.NodeID(state.ShutdownToken.HolderNodeId):
		isProven = reply.IsTokenRedeemed
	case holder != 0 && !raftgroup.ContainsMember(lastMembership, holder):
		// The removed holder redeems the token for no later incarnation, so the mark alone decides.
		isProven = !state.Unproven
	default:
		return false, false
	}
	return true, isProven && !state.Stale && v.RecoveryNumber == 0
}
