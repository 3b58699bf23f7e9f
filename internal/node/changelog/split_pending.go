package changelog

import (
	"context"
	"errors"
	"math"
	"slices"

	"github.com/genswitch/genswitch/internal/base/apierror"
	"github.com/genswitch/genswitch/internal/base/ctxtime"
	"github.com/genswitch/genswitch/internal/base/pb"
	"github.com/genswitch/genswitch/internal/node/changelog/raftgroup"
)

// A snapshot or a removal discards a replica's log and state, possibly before it has applied the entry of a
// split that counts it as a voter. So it creates those children first. If its log has the entry, it may be one of
// only two that do, and it applies it. Otherwise it creates an empty voter, which gets a snapshot.

var errLastCopy = apierror.New(apierror.ReplicaNotReady, "the replica may hold the last copy of a group that was split from it")

// listPendingSplits returns those of splits that list this member as an initial voter, and that it has not applied.
func (s *splitter) listPendingSplits(splits []*pb.RaftSplit) []*pb.RaftSplit {
	return slices.DeleteFunc(slices.Clone(splits), func(split *pb.RaftSplit) bool {
		return split.Index <= s.group.appliedIndex || !slices.Contains(split.Voters, uint64(s.group.memberID))
	})
}

// applyPendingSplits returns nil once this node has durably created its initial voter of the child of each of splits, which are committed.
// It must be called without mutex.
func (s *splitter) applyPendingSplits(ctx context.Context, splits []*pb.RaftSplit) error {
	g := s.group
	for {
		var missedSplits []Split
		var parent splitParent
		hasUnappliedEntry := false
		isRunning := g.update(func() {
			parent = s.describeSplitParent()
			for _, split := range s.listPendingSplits(splits) {
				if g.log.containsIndex(split.Index) && (split.Index <= g.state.CommitIndex || g.log.getTerm(split.Index) == split.Term) {
					hasUnappliedEntry = true
					g.commitThrough(split.Index)
				} else {
					missedSplits = append(missedSplits, Split{ID: GroupID(split.GroupId), Index: split.Index, Term: split.Term, Voters: split.Voters})
				}
			}
		})
		if isRunning && !hasUnappliedEntry {
			return g.host.createChildren(missedSplits, parent)
		}
		if !isRunning || !ctxtime.TrySleep(ctx, g.timing.TickInterval) {
			return g.newNotReadyError("has not applied its splits")
		}
	}
}

// hasMissedSplit reports whether the state still includes that of one of splits with an index up to lastIndex.
func (s *splitter) hasMissedSplit(splits []*pb.RaftSplit, lastIndex uint64) bool {
	return !s.group.isEmpty() && slices.ContainsFunc(splits, func(split *pb.RaftSplit) bool { return s.group.appliedIndex < split.Index && split.Index <= lastIndex })
}

// prepareToDiscardState applies the pending ones of splits, and returns errLastCopy if a recovery may need the state of one up to lastIndex.
// It must be called without mutex.
func (s *splitter) prepareToDiscardState(ctx context.Context, splits []*pb.RaftSplit, lastIndex uint64) error {
	g := s.group
	if err := s.applyPendingSplits(ctx, splits); err != nil || g.host.config.MayHoldLastCopy == nil {
		return err
	}
	// The attempts also pace a leader that repeats its snapshot.
	for attempt := range g.timing.InactiveTicks / g.timing.ElectionTicks {
		hasMissedSplit := false
		if g.update(func() { hasMissedSplit = s.hasMissedSplit(splits, lastIndex) }); !hasMissedSplit || !g.host.config.MayHoldLastCopy(ctx, g.id) {
			return nil
		}
		if attempt == 1 {
			g.logger.Warn("keeping an outdated replica", "cause", errLastCopy)
		}
		if err := ctxtime.Sleep(ctx, g.timing.ConvertToDuration(g.timing.ElectionTicks)); err != nil {
			return err
		}
	}
	return errLastCopy
}

// removeAfterPendingSplits deletes this replica, which the committed membership lacks. Until its state may be
// discarded, it keeps its previous membership, as if it had not heard of the removal.
func (s *splitter) removeAfterPendingSplits(membership *pb.RaftMembership) {
	g := s.group
	remove := func() {
		// A recovery can make the replica a member again.
		if g.isRemoved && !g.isDetached() {
			g.state.Membership = raftgroup.MergeMemberships(g.state.Membership, membership)
			g.removeReplica()
		}
	}
	if g.isRemoved = true; len(s.listPendingSplits(membership.Splits)) == 0 && !s.hasMissedSplit(membership.Splits, math.MaxUint64) {
		remove()
		return
	}
	g.recordRemoval(membership)
	g.host.startGoroutine(func() {
		var err error = errLastCopy
		for errors.Is(err, errLastCopy) {
			err = s.prepareToDiscardState(g.context, membership.Splits, math.MaxUint64)
		}
		if err == nil {
			g.update(remove)
		} else if g.context.Err() == nil {
			g.host.reportFatalError(err)
		}
	})
}
