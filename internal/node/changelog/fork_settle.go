package changelog

import (
	"context"
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/genswitch/genswitch/internal/base/ctxtime"
	"github.com/genswitch/genswitch/internal/base/pb"
)

// A snapshot or a removal discards a replica's log and state, possibly before it has applied the entry of a
// fork that counts it as a voter. So it settles those forks first. If its log has the entry, it may be one of
// only two that do, and it applies it. Otherwise it creates an empty voter, which gets a snapshot.

// listUnsettledForks returns those of forks that this member founds, and has not applied.
func (g *Group) listUnsettledForks(forks []*pb.RaftFork) []*pb.RaftFork {
	return slices.DeleteFunc(slices.Clone(forks), func(fork *pb.RaftFork) bool {
		return fork.Index <= g.appliedIndex || !slices.Contains(fork.Voters, uint64(g.memberID))
	})
}

// settleForks returns nil once this node has durably created its founder of each of forks, which are committed.
// It must be called without mutex.
func (g *Group) settleForks(ctx context.Context, forks []*pb.RaftFork) error {
	for {
		var missedForks []Fork
		var parent forkParent
		hasUnappliedEntry := false
		isRunning := g.update(func() {
			parent = g.describeForkParent()
			for _, fork := range g.listUnsettledForks(forks) {
				if g.log.containsIndex(fork.Index) && (fork.Index <= g.state.CommitIndex || g.log.getTerm(fork.Index) == fork.Term) {
					hasUnappliedEntry = true
					g.commitThrough(fork.Index)
				} else {
					missedForks = append(missedForks, Fork{ID: GroupID(fork.GroupId), Index: fork.Index, Voters: fork.Voters})
				}
			}
		})
		if isRunning && !hasUnappliedEntry {
			return g.host.createForks(missedForks, parent)
		}
		if !isRunning || !ctxtime.TrySleep(ctx, g.host.config.TickInterval) {
			return g.newNotReadyError("has not applied its forks")
		}
	}
}

// commitThrough tells Raft that the entry of this log at index is committed. Raft takes a commit index only
// from a leader's message, so this is a heartbeat in the name of the current leader, or of none.
func (g *Group) commitThrough(index uint64) {
	if index > g.state.CommitIndex && !g.isLeader() {
		g.stepRaft(convertToRaftMessage(g.leader, g.memberID, &pb.RaftProtocolMessage{Type: int32(raftpb.MsgHeartbeat), Term: g.state.Term, Commit: index}))
	}
}

// removeAfterSettlingForks deletes this replica, which the committed membership lacks. Until its forks are
// settled, it keeps its previous membership, as if it had not heard of the removal.
func (g *Group) removeAfterSettlingForks(membership *pb.RaftMembership) {
	remove := func() {
		g.state.Membership = mergeMemberships(g.state.Membership, membership)
		g.removeReplica()
	}
	if g.isRemoved = true; len(g.listUnsettledForks(membership.Forks)) == 0 {
		remove()
		return
	}
	g.host.startGoroutine(func() {
		if err := g.settleForks(g.context, membership.Forks); err == nil {
			g.update(remove)
		} else if g.context.Err() == nil {
			g.host.reportFatalError(err)
		}
	})
}
