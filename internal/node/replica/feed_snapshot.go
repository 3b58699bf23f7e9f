package replica

import (
	"cmp"
	"context"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/RoaringBitmap/roaring/v2"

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
	snapshot           *store.Snapshot
	groupFilter        *roaring.Bitmap
	id, clock          uint64
	dependentTimestamp keyspace.Timestamp
	logger             *slog.Logger
	referenceCount     atomic.Int32
	// epoch is that of the set before the snapshot was taken. The set's mutex guards expiryTime.
	epoch      uint64
	expiryTime time.Time
	// revocations is constant once isConfirmed is set.
	isConfirmed bool
	revocations []*pb.Change
	// owner is set once the snapshot is kept.
	owner snapshotOwner
}

// snapshotOwner groups the snapshots that one token can open.
type snapshotOwner struct {
	// orgHash is 0 for a range of several organizations.
	orgHash uint64
	isCut   bool
}

func getSnapshotOwner(keys keyspace.Range, isCut bool) snapshotOwner {
	if keys.First.OrgHash != keys.Last.OrgHash {
		return snapshotOwner{isCut: isCut}
	}
	return snapshotOwner{keys.First.OrgHash, isCut}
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

// keepSnapshot ignores a snapshot from before the last discardAll. Among those of the owner that has most, a full set discards the one that expires first.
func (s *feedSnapshotSet) keepSnapshot(added *feedSnapshot, owner snapshotOwner) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if added.epoch != s.epoch.Load() {
		return
	}
	if len(s.kept) == maxFeedSnapshotCount {
		counts := map[snapshotOwner]int{owner: 1}
		for _, kept := range s.kept {
			counts[kept.owner]++
		}
		slices.SortStableFunc(s.kept, func(a, b *feedSnapshot) int {
			return cmp.Or(cmp.Compare(counts[b.owner], counts[a.owner]), a.expiryTime.Compare(b.expiryTime))
		})
		s.kept[0].releaseReference()
		s.kept = slices.Delete(s.kept, 0, 1)
	}
	added.referenceCount.Add(1)
	timeout := unreadFeedSnapshotTimeout
	if added.isConfirmed {
		timeout = feedSnapshotIdleTimeout
	}
	added.owner, added.expiryTime, s.kept = owner, time.Now().Add(timeout), append(s.kept, added)
}

// acquireSnapshot returns a reference that the caller must release.
func (s *feedSnapshotSet) acquireSnapshot(request *pb.ReadChangesRequest) (*feedSnapshot, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, kept := range s.kept {
		if kept.id != request.SnapshotId {
			continue
		}
		if !kept.isConfirmed && request.SnapshotAction == pb.SnapshotAction_SNAPSHOT_ACTION_CONFIRM && kept.clock == request.LastTimestamp {
			kept.isConfirmed, kept.revocations = true, request.Revocations
		}
		if kept.isConfirmed {
			kept.referenceCount.Add(1)
			kept.expiryTime = time.Now().Add(feedSnapshotIdleTimeout)
			return kept, nil
		}
	}
	return nil, apierror.New(apierror.NotFound, "the replica has no snapshot %x", request.SnapshotId)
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

// newFeedSnapshot returns a reference that the caller must release. It requires applyMutex.
func (r *replica) newFeedSnapshot(id uint64) *feedSnapshot {
	taken := &feedSnapshot{snapshot: r.registry.store.NewSnapshot(r.id), id: id, clock: r.stored.Clock, logger: r.registry.config.Logger, epoch: r.feedSnapshots.epoch.Load()}
	taken.referenceCount.Store(1)
	return taken
}

// takeFeedSnapshot returns a reference that the caller must release. The catalog of current covers the snapshot's changes.
func (r *replica) takeFeedSnapshot(current *state, id uint64) (*feedSnapshot, error) {
	r.applyMutex.RLock()
	defer r.applyMutex.RUnlock()
	if err := r.checkCatalog(current); err != nil {
		return nil, err
	}
	taken := r.newFeedSnapshot(id)
	taken.groupFilter = current.catalog.GetGroupFilter(r.state.Load().keys)
	taken.dependentTimestamp = max(r.dependentTimestamp, r.state.Load().loadTimestamp)
	return taken, nil
}

// readKeptChanges finds the snapshot before the read barrier, so that a replica without it answers at once, and again after
// the barrier, because an erasure discards it.
func (s *feedService) readKeptChanges(ctx context.Context, request *pb.ReadChangesRequest) (*pb.ReadChangesResponse, error) {
	if r := s.getReplica(keyspace.PartitionID(request.PartitionId)); r != nil {
		kept, err := r.feedSnapshots.acquireSnapshot(request)
		if err != nil {
			return nil, err
		}
		kept.releaseReference()
		if request.SnapshotAction == pb.SnapshotAction_SNAPSHOT_ACTION_RELEASE {
			r.feedSnapshots.discardSnapshots(func(kept *feedSnapshot) bool { return kept.id == request.SnapshotId })
		}
		if request.SnapshotAction != pb.SnapshotAction_SNAPSHOT_ACTION_READ {
			return &pb.ReadChangesResponse{}, nil
		}
	}
	return serveRead(ctx, s.host, request.PartitionId, func(r *replica, _ *state) (*pb.ReadChangesResponse, error) {
		kept, err := r.feedSnapshots.acquireSnapshot(request)
		if err != nil {
			return nil, err
		}
		defer kept.releaseReference()
		response, err := s.readSnapshotChanges(ctx, kept, request)
		if err == nil && len(kept.revocations) > 0 {
			kept.appendRevocations(request, response)
		}
		return response, err
	})
}

func (f *feedSnapshot) appendRevocations(request *pb.ReadChangesRequest, response *pb.ReadChangesResponse) {
	if response.Clock = f.revocations[len(f.revocations)-1].Timestamp; response.ScannedTimestamp < f.clock {
		return
	}
	for _, revocation := range f.revocations {
		if len(response.Changes) >= int(request.Limit) {
			return
		}
		if response.ScannedTimestamp = revocation.Timestamp; revocation.Timestamp >= request.FirstTimestamp {
			response.Changes = append(response.Changes, revocation)
		}
	}
}

// runFeedSnapshotExpiry is separate from runSweeper, whose writes block on a full disk.
func (s *feedService) runFeedSnapshotExpiry() {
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
				r.recentMemberships.discardExpired(now)
				r.checkpoints.discardExpired(now)
			}
		}
	}
}

func (s *feedSnapshotSet) discardExpired(now time.Time, isDiskLow func() bool) {
	s.discardSnapshots(func(kept *feedSnapshot) bool {
		return now.After(kept.expiryTime) || kept.snapshot.IsBlockingScrub() || isDiskLow()
	})
}
