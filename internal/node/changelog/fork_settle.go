package changelog

import (
	"context"
	"errors"
	"math"
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/genswitch/genswitch/internal/base/apierror"
	"github.com/genswitch/genswitch/internal/base/ctxtime"
	"github.com/genswitch/genswitch/internal/base/pb"
)

// A snapshot or a removal discards a replica's log and state, possibly before it has applied the entry of a
// fork that counts it as a voter. So it settles those forks first. If its log has the entry, it may be one of
// only two that do, and it applies it. Otherwise it creates an empty voter, which gets a snapshot.

var errLastCopy = apierror.New(apierror.ReplicaNotReady, "the replica may hold the last copy of a group that was forked from it")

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

// hasMissedFork reports whether the state still includes that of one of forks with an index up to lastIndex.
func (g *Group) hasMissedFork(forks []*pb.RaftFork, lastIndex uint64) bool {
	return !g.isEmpty() && slices.ContainsFunc(forks, func(fork *pb.RaftFork) bool { return g.appliedIndex < fork.Index && fork.Index <= lastIndex })
}

// prepareToDiscardState settles forks, and returns errLastCopy if a recovery may need the state of one up to lastIndex.
// It must be called without mutex.
func (g *Group) prepareToDiscardState(ctx context.Context, forks []*pb.RaftFork, lastIndex uint64) error {
	if err := g.settleForks(ctx, forks); err != nil || g.host.config.MayHoldLastCopy == nil {
		return err
	}
	// The attempts also pace a leader that repeats its snapshot.
	for attempt := range inactiveTicks / electionTicks {
		hasMissedFork := false
		if g.update(func() { hasMissedFork = g.hasMissedFork(forks, lastIndex) }); !hasMissedFork || !g.host.config.MayHoldLastCopy(ctx, g.id) {
			return nil
		}
		if attempt == 1 {
			g.logger.Warn("keeping an outdated replica", "cause", errLastCopy)
		}
		if err := ctxtime.Sleep(ctx, g.host.convertToDuration(electionTicks)); err != nil {
			return err
		}
	}
	return errLastCopy
}

// commitThrough tells Raft that the entry of this log at index is committed. Raft takes a commit index only
// from a leader's message, so this is a heartbeat in the name of the current leader, or of none.
func (g *Group) commitThrough(index uint64) {
	if index > g.state.CommitIndex && !g.isLeader() {
		g.stepRaft(convertToRaftMessage(g.leader, g.memberID, &pb.RaftProtocolMessage{Type: int32(raftpb.MsgHeartbeat), Term: g.state.Term, Commit: index}))
	}
}

// removeAfterSettlingForks deletes this replica, which the committed membership lacks. Until its state may be
// discarded, it keeps its previous membership, as if it had not heard of the removal.
func (g *Group) removeAfterSettlingForks(membership *pb.RaftMembership) {
	remove := func() {
		if !g.isDetached() {
			g.state.Membership = mergeMemberships(g.state.Membership, membership)
			g.removeReplica()
		}
	}
	if g.isRemoved = true; len(g.listUnsettledForks(membership.Forks)) == 0 && !g.hasMissedFork(membership.Forks, math.MaxUint64) {
		remove()
		return
	}
	g.host.startGoroutine(func() {
		var err error = errLastCopy
		for errors.Is(err, errLastCopy) {
			err = g.prepareToDiscardState(g.context, membership.Forks, math.MaxUint64)
		}
		if err == nil {
			g.update(remove)
		} else if g.context.Err() == nil {
			g.host.reportFatalError(err)
		}
	})
}
