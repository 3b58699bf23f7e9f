package replica

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"sync"
	"time"

	"github.com/genswitch/genswitch/internal/base/ctxtime"
	"github.com/genswitch/genswitch/internal/base/pb"
	"github.com/genswitch/genswitch/internal/cluster/clustermap"
	"github.com/genswitch/genswitch/internal/load/diskspace"
	"github.com/genswitch/genswitch/internal/node/changelog"
	"github.com/genswitch/genswitch/internal/node/replica/generation"
	"github.com/genswitch/genswitch/internal/node/replica/store"
)

// A replica under half of its disk reserve, or without space for the snapshot that it needs, receives no records, so
// neither those that would free its disk. Neither does one that is kept as a last copy, or that waits for a long transfer.
const (
	fullDiskInterval = 2 * time.Second
	// A disk that is full, or a replica that is stalled, for a shorter time than minFullDiskDuration costs no snapshot.
	minFullDiskDuration = 20 * time.Second
)

// stalledReplica has the index at which replica has stopped, or 0 if the cause is a full disk.
type stalledReplica struct {
	replica      *replica
	appliedIndex uint64
}

var errCallEveryPeer = errors.New("the calls of the other peers must continue")

// FollowRemovalsWhileFull frees the files of dropped generations and erased organizations while a replica receives no
// records, until ctx ends. It passes the size of the freed ballast to reserveSpace, and must return before Close is called.
func (s *writeService) FollowRemovalsWhileFull(ctx context.Context, reserveSpace func(byteCount uint64)) {
	var fullSinceTimes map[stalledReplica]time.Time
	ballast := s.config.newBallast()
	updateBallast := func(hasErasedData bool) {
		s.config.logBallastError(ballast.AdjustAllocation(s.store.GetTableBytes(), hasErasedData))
		reserveSpace(ballast.GetFreedBytes())
	}
	updateBallast(s.store.IsScrubPending())
	for ctxtime.TrySleep(ctx, fullDiskInterval) {
		current, previousTimes := s.config.GetMap(), fullSinceTimes
		fullSinceTimes = map[stalledReplica]time.Time{}
		s.announceFailedErasures(ctx, current)
		hasErasedData := s.isErasureWaiting.Swap(false) || s.store.IsScrubPending()
		for _, r := range s.getReplicas() {
			group := s.config.GetGroup(changelog.GroupID(r.id))
			if group == nil || current == nil {
				continue
			}
			key, lacksSpace := stalledReplica{replica: r}, group.LacksSpace()
			if !lacksSpace {
				if !group.LacksCommittedEntry() {
					continue
				}
				key.appliedIndex = group.GetStatus().AppliedIndex
			}
			fullSinceTimes[key] = cmp.Or(previousTimes[key], time.Now())
			if lacksSpace && group.IsSuspended() {
				r.dropGenerationsEarly(current.Encoded.Configuration)
			} else if key.appliedIndex == 0 {
				continue
			}
			if time.Since(fullSinceTimes[key]) < minFullDiskDuration {
				continue
			}
			if orgs := r.findMissedErasures(ctx, current); orgs != nil {
				updateBallast(true) // The store may need the space for any write.
				if err := group.RedactState(func(lastIndex uint64) error { return r.redactState(orgs, lastIndex) }); err != nil {
					s.config.OnFatalError(fmt.Errorf("apply the missed erasures of partition %d: %w", r.id, err))
				}
			}
		}
		updateBallast(hasErasedData)
	}
}

// announceFailedErasures calls PrepareErasure on all voters of each partition whose erasure has failed here. The client's retry repeats a lost call.
func (s *writeService) announceFailedErasures(ctx context.Context, current *clustermap.Map) {
	var calls sync.WaitGroup
	defer calls.Wait()
	for _, r := range s.getReplicas() {
		loaded := r.state.Load()
		if !r.hasFailedErasure.Swap(false) || loaded == nil || current == nil {
			continue
		}
		s.isErasureWaiting.Store(true)
		for _, partition := range current.FindPartitions(loaded.keys) {
			calls.Go(func() {
				_ = s.config.callPeers(ctx, partition, func(ctx context.Context, peer pb.PeerStoreClient) error {
					_, err := peer.PrepareErasure(ctx, &pb.PrepareErasureRequest{})
					return cmp.Or(err, errCallEveryPeer)
				})
			})
		}
	}
}

// PrepareErasure implements pb.PeerStoreServer.
func (s *writeService) PrepareErasure(context.Context, *pb.PrepareErasureRequest) (*pb.PrepareErasureResponse, error) {
	s.isErasureWaiting.Store(true)
	return &pb.PrepareErasureResponse{}, nil
}

func (c *Config) newBallast() *diskspace.Ballast {
	return &diskspace.Ballast{FS: c.FS, Directory: c.Directory}
}

func (c *Config) logBallastError(err error) {
	if err != nil {
		c.Logger.Warn("cannot allocate or free the disk space that is kept for erasures", "error", err)
	}
}

// dropGenerationsEarly deletes the generations that latest has dropped, before its record arrives. The record's
// result does not depend on them.
func (r *replica) dropGenerationsEarly(latest *pb.Configuration) {
	// A write of the store may be waiting for space.
	if !r.applyMutex.TryLock() {
		return
	}
	defer r.applyMutex.Unlock()
	previous := r.state.Load()
	if previous == nil || latest.GetRevision() <= previous.configuration.Revision {
		return
	}
	next := *previous
	next.indexes, next.generations = maps.Clone(previous.indexes), nil
	var dropped []*generation.Index
	for key, g := range previous.indexes {
		if isDropped(latest, key) {
			delete(next.indexes, key)
			dropped = append(dropped, g)
		}
	}
	if len(dropped) > 0 {
		r.state.Store(&next)
		// An earlier configuration in the log would open them again, so applyMutex stays locked.
		r.deleteGenerations(dropped, latest)
	}
}

// MeasureStoredBytes implements changelog.SizedStateMachine.
func (r *replica) MeasureStoredBytes(ctx context.Context) (int64, error) {
	if current := r.state.Load(); current != nil {
		return r.registry.store.MeasureRange(ctx, current.keys)
	}
	return 0, nil
}

var (
	_ changelog.SizedStateMachine     = (*replica)(nil)
	_ changelog.InterruptibleSnapshot = pacedSnapshot{}
	_ changelog.UrgentSnapshot        = (*store.Snapshot)(nil)
)
