package changelog

import (
	"context"
	"fmt"
	"iter"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
)

// ScanAppliedEntries yields the data of the applied entries that the log retains, oldest first. It ends with an
// error if ctx is done, or if an entry is unreadable or is truncated meanwhile. No error stops the replica.
func (g *Group) ScanAppliedEntries(ctx context.Context) iter.Seq2[[]byte, error] {
	return func(yield func([]byte, error) bool) {
		g.mutex.Lock()
		truncatedIndex, appliedIndex := g.state.TruncatedIndex, g.appliedIndex
		g.mutex.Unlock()
		for index := truncatedIndex + 1; index <= appliedIndex; index++ {
			entry, err := g.readRetainedEntry(ctx, index)
			if err != nil {
				yield(nil, fmt.Errorf("read entry %d: %w", index, err))
				return
			}
			if entry.GetType() == raftpb.EntryNormal && len(entry.GetData()) > 0 && !yield(entry.GetData(), nil) {
				return
			}
		}
	}
}

// readRetainedEntry takes mutex, but reads the disk without it.
func (g *Group) readRetainedEntry(ctx context.Context, index uint64) (*raftpb.Entry, error) {
	if err := ctx.Err(); err != nil {
		return nil, err
	}
	g.mutex.Lock()
	if g.isStopped || !g.log.containsIndex(index) {
		g.mutex.Unlock()
		return nil, raft.ErrCompacted
	}
	slot := *g.log.getSlot(index)
	g.mutex.Unlock()
	return slot.loadEntry(g.host.wal)
}
