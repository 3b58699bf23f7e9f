package changelog

import (
	"errors"
	"fmt"
	"syscall"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"
	"golang.org/x/sync/errgroup"

	"github.com/genswitch/genswitch/internal/node/changelog/wal"
)

// followerRetentionFactor times Config.SegmentCount is the length up to which the write-ahead log
// keeps entries that a follower still needs.
const followerRetentionFactor = 4

// compactLog releases the older segments of the write-ahead log once there are too many. Each group
// truncates the entries in them that it has applied, and copies the rest and its state to the end of
// the log, so neither an idle nor a stalled group retains a segment.
func (h *Host) compactLog() {
	first, last := h.wal.GetSegmentRange()
	segmentCount := int(last-first) + 1
	if segmentCount <= h.config.SegmentCount {
		return
	}
	cutoff := last - wal.Sequence(h.config.SegmentCount/2)
	retainsForFollowers := segmentCount <= followerRetentionFactor*h.config.SegmentCount
	truncationIndexes := map[*Group]uint64{}
	var copiedBytes int64
	for _, group := range h.GetGroups() {
		group.update(func() {
			index, size := group.planTruncation(cutoff, retainsForFollowers)
			truncationIndexes[group] = index
			copiedBytes += size
		})
	}
	// Copying at most a quarter of what is released bounds the write amplification.
	if copiedBytes > int64(cutoff-first)*h.config.SegmentBytes/4 {
		return
	}
	// State machines share the cost of concurrent Sync calls.
	var syncs errgroup.Group
	for group, index := range truncationIndexes {
		syncs.Go(func() error { return group.syncStateMachine(index) })
	}
	if err := syncs.Wait(); err != nil {
		// A full disk only postpones the compaction, since nothing has been truncated yet.
		if !errors.Is(err, syscall.ENOSPC) {
			h.reportFatalError(err)
		}
		return
	}
	for group, index := range truncationIndexes {
		if !h.wal.WaitForCapacity(h.convertToDuration(electionTicks)) {
			return
		}
		group.update(func() { group.vacateSegments(cutoff, index) })
	}
	// A group that did not run has been replaced by a tombstone, unless the host is stopping.
	if h.waitUntilDurable(h.rewriteTombstones()) == nil && h.context.Err() == nil {
		h.wal.ReleaseSegments(cutoff)
	}
}

// findEntriesBefore returns the indexes of the entries that are stored before segment cutoff.
func (l *groupLog) findEntriesBefore(cutoff wal.Sequence) (indexes []uint64) {
	for i := range l.slots {
		if segment := l.slots[i].location.Segment; segment != 0 && segment < cutoff {
			indexes = append(indexes, l.state.TruncatedIndex+1+uint64(i))
		}
	}
	return indexes
}

// planTruncation returns the index up to which the group can truncate, or 0, and the size of the
// entries that it would have to copy.
func (g *Group) planTruncation(cutoff wal.Sequence, retainsForFollowers bool) (truncationIndex uint64, copiedBytes int64) {
	limit := g.appliedIndex
	if retainsForFollowers && g.isLeader() {
		g.node.WithProgress(func(member uint64, _ raft.ProgressType, progress tracker.Progress) {
			neededAfter := max(progress.Match, progress.PendingSnapshot)
			if neededAfter >= g.state.TruncatedIndex && g.tick-g.getPeer(memberID(member)).contactTick < inactiveTicks {
				limit = min(limit, neededAfter)
			}
		})
	}
	for _, index := range g.log.findEntriesBefore(cutoff) {
		if index <= limit {
			truncationIndex = index
		} else {
			copiedBytes += int64(g.log.getSlot(index).size)
		}
	}
	return truncationIndex, copiedBytes
}

// syncStateMachine must be called without mutex.
func (g *Group) syncStateMachine(truncationIndex uint64) error {
	if truncationIndex == 0 {
		return nil
	}
	g.syncMutex.Lock()
	defer g.syncMutex.Unlock()
	if g.context.Err() != nil {
		return nil
	}
	if err := g.stateMachine.Sync(); err != nil {
		return fmt.Errorf("sync state machine of group %d: %w", g.id, err)
	}
	return nil
}

func (g *Group) vacateSegments(cutoff wal.Sequence, truncationIndex uint64) {
	if g.context.Err() != nil {
		return // syncStateMachine may have skipped the Sync.
	}
	g.log.truncatePrefix(truncationIndex)
	var entries []*raftpb.Entry
	for _, index := range g.log.findEntriesBefore(cutoff) {
		entries = append(entries, g.log.readEntry(index))
	}
	g.writeState(entries)
}
