package changelog

import (
	"errors"
	"io"
	"slices"
	"syscall"

	"go.etcd.io/raft/v3"

	"github.com/genswitch/genswitch/internal/node/changelog/raftgroup"
)

// When a process ends, its kernel closes and refuses connections. Its followers then need not wait
// for an election timeout. A mistake is harmless: pre-vote deposes a leader only if a majority has
// forgotten it, and its next heartbeat undoes that.

func isClosedByPeer(err error) bool {
	return errors.Is(err, io.EOF) || errors.Is(err, syscall.ECONNRESET) || errors.Is(err, syscall.ECONNREFUSED)
}

// forgetLeadersOn starts elections in the groups that the node leads.
func (h *Host) forgetLeadersOn(nodeID NodeID) {
	for _, group := range *h.groups.Load() {
		group.update(func() {
			if group.role == raft.StateFollower && group.leader.GetNodeID() == nodeID {
				group.forgetLeader()
			}
		})
	}
}

func (g *Group) forgetLeader() {
	// The voters campaign one after another, since a split vote would cost a whole timeout.
	successors := raftgroup.SubtractMembers(g.state.Membership.GetVoters(), uint64(g.leader))
	if rank := slices.Index(successors, uint64(g.memberID)); rank >= 0 {
		g.failoverTick = g.tick + 1 + int64(rank)*retryTicks
	}
	g.host.startProbing(g.leader.GetNodeID())
	_ = g.node.ForgetLeader() // A follower accepts it.
}

// isFailoverDue is true until shortly before the next successor's turn.
func (g *Group) isFailoverDue() bool {
	return g.failoverTick != 0 && g.tick >= g.failoverTick && g.tick < g.failoverTick+retryTicks-1
}
