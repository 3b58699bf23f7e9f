package replica

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/genswitch/genswitch/internal/base/apierror"
	"github.com/genswitch/genswitch/internal/base/keyspace"
	"github.com/genswitch/genswitch/internal/base/pb"
	"github.com/genswitch/genswitch/internal/node/replica/store"
)

// feedState lets a page of the feed read several partitions at one instant.
type feedState struct {
	// feedMutex follows applyMutex in the lock order.
	feedMutex     sync.Mutex
	feedWaiters   []*feedWaiter
	feedSnapshots feedSnapshotSet
	// membershipHold is nil, or ends when the split organization's membership writes may proceed.
	membershipHold       context.Context
	cancelMembershipHold context.CancelFunc
}

// feedWaiter receives the partition's state from before its first change after timestamp.
type feedWaiter struct {
	timestamp keyspace.Timestamp
	snapshots chan *store.Snapshot
}

// ReadChanges implements pb.DataServer.
func (s *Service) ReadChanges(ctx context.Context, request *pb.ReadChangesRequest) (*pb.ReadChangesResponse, error) {
	return serveRead(ctx, s, request.PartitionId, func(r *replica, current *state) (*pb.ReadChangesResponse, error) {
		var instant uint64
		if request.WaitsForLastTimestamp {
			instant = request.LastTimestamp
		}
		shared, err := r.acquireFeedSnapshot(ctx, instant, request.SnapshotAction)
		if err != nil {
			return nil, err
		}
		defer shared.releaseReference()
		reply := s.readLimiter.NewReply(request.Org)
		defer reply.ReleaseAfter(ctx)
		snapshot := *shared.snapshot
		snapshot.ReserveBytes = func(byteCount int) error { return reply.GrowTo(ctx, int64(byteCount)) }
		response, err := snapshot.ReadChanges(request)
		if err != nil {
			return nil, err
		}
		if response.Clock < uint64(current.clock) && !readsKeptSnapshot(request.SnapshotAction) {
			return nil, apierror.New(apierror.ReplicaNotReady, "partition %d is being replaced on this node", r.id)
		}
		if request.SnapshotAction == pb.SnapshotAction_SNAPSHOT_ACTION_KEEP && response.Clock <= instant {
			r.feedSnapshots.keepSnapshot(shared)
		}
		if response.ScannedTimestamp == response.Clock {
			response.ScannedTimestamp = max(response.Clock, instant)
		}
		response.Clock, response.MembershipTimestamp = max(response.Clock, instant), uint64(current.membershipTimestamp)
		return response, nil
	})
}

// waitForSnapshot returns the state at timestamp, or the present one if the clock is past it.
func (r *replica) waitForSnapshot(ctx context.Context, timestamp keyspace.Timestamp) (*store.Snapshot, error) {
	if timestamp == 0 {
		return r.registry.store.NewSnapshot(r.id), nil
	}
	waiter := &feedWaiter{timestamp, make(chan *store.Snapshot, 1)}
	r.applyMutex.RLock()
	r.feedMutex.Lock()
	r.feedWaiters = append(r.feedWaiters, waiter)
	r.feedMutex.Unlock()
	r.serveFeedWaiters(keyspace.Timestamp(r.stored.GetClock()))
	r.applyMutex.RUnlock()
	select {
	case snapshot := <-waiter.snapshots:
		return snapshot, nil
	case <-ctx.Done():
	}
	r.feedMutex.Lock()
	defer r.feedMutex.Unlock()
	if index := slices.Index(r.feedWaiters, waiter); index >= 0 {
		r.feedWaiters = slices.Delete(r.feedWaiters, index, index+1)
		return nil, ctx.Err()
	}
	return <-waiter.snapshots, nil
}

// serveFeedWaiters requires applyMutex, and that every change that the store lacks is after clock.
func (r *replica) serveFeedWaiters(clock keyspace.Timestamp) {
	r.feedMutex.Lock()
	defer r.feedMutex.Unlock()
	r.feedWaiters = slices.DeleteFunc(r.feedWaiters, func(waiter *feedWaiter) bool {
		if waiter.timestamp <= clock {
			waiter.snapshots <- r.registry.store.NewSnapshot(r.id)
		}
		return waiter.timestamp <= clock
	})
}

// hasSplitOrgMembership reports whether operations write a membership of the organization that
// continues in the next partition.
func (s *state) hasSplitOrgMembership(operations []*pb.Operation) bool {
	home, isSplit := s.keys.FindSplitHome()
	return isSplit && slices.ContainsFunc(operations, func(operation *pb.Operation) bool { return keyspace.GetOperationKey(operation) == home })
}

// holdMemberships ends the present hold if duration is 0, and never extends one. A hold only helps
// a page to catch up: the router checks that no membership changed.
func (r *replica) holdMemberships(duration time.Duration) {
	r.feedMutex.Lock()
	defer r.feedMutex.Unlock()
	if r.membershipHold == nil || r.membershipHold.Err() != nil {
		r.membershipHold, r.cancelMembershipHold = context.WithTimeout(context.Background(), duration)
	} else if duration == 0 {
		r.cancelMembershipHold()
	}
}

// waitForMembershipHold waits for at most one hold, so readers of the feed cannot starve a write.
func (r *replica) waitForMembershipHold(ctx context.Context, operations []*pb.Operation) {
	r.feedMutex.Lock()
	hold := r.membershipHold
	r.feedMutex.Unlock()
	if current := r.state.Load(); hold != nil && current != nil && current.hasSplitOrgMembership(operations) {
		select {
		case <-hold.Done():
		case <-ctx.Done():
		}
	}
}
