package replica

import (
	"context"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/genswitch/genswitch/internal/base/apierror"
	"github.com/genswitch/genswitch/internal/base/keyspace"
	"github.com/genswitch/genswitch/internal/base/pb"
	"github.com/genswitch/genswitch/internal/load/diskspace"
	"github.com/genswitch/genswitch/internal/node/replica/store"
)

// A kept snapshot retains the superseded data of the whole store.
const (
	maxFeedSnapshotCount = 64
	// feedSnapshotIdleTimeout lets a slow destination accept a page of every shard.
	feedSnapshotIdleTimeout = 10 * time.Minute
	// The page that opens a snapshot also reads it, so an unread one is from a hedge or a failed attempt.
	unreadFeedSnapshotTimeout = 30 * time.Second
)

// feedSnapshot is closed with its last reference. Each running read has one, and so has a feedSnapshotSet.
type feedSnapshot struct {
	snapshot       *store.Snapshot
	instant        uint64
	logger         *slog.Logger
	referenceCount atomic.Int32
	// epoch is that of the set before the snapshot was taken. The set's mutex guards expiryTime.
	epoch      uint64
	expiryTime time.Time
}

func (f *feedSnapshot) releaseReference() {
	if f.referenceCount.Add(-1) > 0 {
		return
	}
	if err := f.snapshot.Close(); err != nil {
		f.logger.Error("cannot close a snapshot of the feed", "error", err)
	}
}

// feedSnapshotSet holds the snapshots that a replica keeps between pages of the feed. Any may be
// discarded at any time: its reader continues in a later one.
type feedSnapshotSet struct {
	mutex sync.Mutex
	kept  []*feedSnapshot
	// epoch counts the calls of discardAll.
	epoch atomic.Uint64
}

// keepSnapshot ignores a snapshot from before the last discardAll. A full set discards the one that expires first.
func (s *feedSnapshotSet) keepSnapshot(added *feedSnapshot) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if added.epoch != s.epoch.Load() {
		return
	}
	if len(s.kept) == maxFeedSnapshotCount {
		slices.SortStableFunc(s.kept, func(a, b *feedSnapshot) int { return a.expiryTime.Compare(b.expiryTime) })
		s.kept[0].releaseReference()
		s.kept = slices.Delete(s.kept, 0, 1)
	}
	added.referenceCount.Add(1)
	added.expiryTime, s.kept = time.Now().Add(unreadFeedSnapshotTimeout), append(s.kept, added)
}

// acquireSnapshot returns a reference that the caller must release.
func (s *feedSnapshotSet) acquireSnapshot(instant uint64) (*feedSnapshot, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, kept := range s.kept {
		if kept.instant == instant {
			kept.referenceCount.Add(1)
			kept.expiryTime = time.Now().Add(feedSnapshotIdleTimeout)
			return kept, nil
		}
	}
	return nil, apierror.New(apierror.NotFound, "the replica has no snapshot of timestamp %d", instant)
}

func (s *feedSnapshotSet) discardSnapshots(isDiscarded func(*feedSnapshot) bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.kept = slices.DeleteFunc(s.kept, func(kept *feedSnapshot) bool {
		if !isDiscarded(kept) {
			return false
		}
		kept.releaseReference()
		return true
	})
}

// discardAll requires applyMutex, so that it also covers the snapshots that are taken but not yet kept.
func (s *feedSnapshotSet) discardAll() {
	s.epoch.Add(1)
	s.discardSnapshots(func(*feedSnapshot) bool { return true })
}

func isErasure(operation *pb.Operation) bool {
	return operation.Kind == pb.OperationKind_OPERATION_KIND_ERASE_ORG
}

func readsKeptSnapshot(action pb.SnapshotAction) bool {
	return action == pb.SnapshotAction_SNAPSHOT_ACTION_READ || action == pb.SnapshotAction_SNAPSHOT_ACTION_RELEASE
}

// acquireFeedSnapshot returns a reference to a kept snapshot, or to the result of waitForSnapshot. The caller must release it.
func (r *replica) acquireFeedSnapshot(ctx context.Context, instant uint64, action pb.SnapshotAction) (_ *feedSnapshot, err error) {
	if action == pb.SnapshotAction_SNAPSHOT_ACTION_RELEASE {
		defer r.feedSnapshots.discardSnapshots(func(kept *feedSnapshot) bool { return kept.instant == instant })
	}
	if readsKeptSnapshot(action) {
		return r.feedSnapshots.acquireSnapshot(instant)
	}
	taken := &feedSnapshot{instant: instant, logger: r.registry.config.Logger, epoch: r.feedSnapshots.epoch.Load()}
	taken.referenceCount.Store(1)
	taken.snapshot, err = r.waitForSnapshot(ctx, keyspace.Timestamp(instant))
	return taken, err
}

// runFeedSnapshotExpiry is separate from runSweeper, whose writes block on a full disk.
func (s *Service) runFeedSnapshotExpiry() {
	for {
		select {
		case <-s.stop:
			return
		case now := <-time.After(time.Second):
			isDiskLow := sync.OnceValue(func() bool {
				usage, err := diskspace.Measure(s.config.FS, s.config.Directory)
				return err == nil && !usage.AllowsEdits()
			})
			for _, r := range s.getReplicas() {
				r.feedSnapshots.discardExpired(now, isDiskLow)
			}
		}
	}
}

func (s *feedSnapshotSet) discardExpired(now time.Time, isDiskLow func() bool) {
	s.discardSnapshots(func(kept *feedSnapshot) bool {
		return now.After(kept.expiryTime) || kept.snapshot.IsBlockingScrub() || isDiskLow()
	})
}
