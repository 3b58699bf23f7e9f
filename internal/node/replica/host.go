package replica

import (
	"cmp"
	"context"
	"errors"
	"sync"

	"github.com/genswitch/genswitch/internal/base/apierror"
	"github.com/genswitch/genswitch/internal/base/fault"
	"github.com/genswitch/genswitch/internal/base/keyspace"
	"github.com/genswitch/genswitch/internal/node/changelog"
	"github.com/genswitch/genswitch/internal/node/replica/store"
)

// host is what the parts of Service share: the replicas, the read barrier, and the lifetime of the store.
type host struct {
	registry
	// storeUsers counts the requests and goroutines that Close must wait for.
	storeUsers sync.WaitGroup
	stop       chan struct{}
}

// addStoreUser returns false after Close. Otherwise storeUsers.Done must follow.
func (s *host) addStoreUser() bool {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	if !s.isClosed {
		s.storeUsers.Add(1)
	}
	return !s.isClosed
}

// serveRequest runs handle on the replica of a partition, while the store stays open.
func serveRequest[Response any](s *host, partition uint32, handle func(*replica, *changelog.Group) (*Response, error)) (*Response, error) {
	group := s.config.GetGroup(changelog.GroupID(partition))
	r := s.getReplica(keyspace.PartitionID(partition))
	if r == nil || group == nil || !s.addStoreUser() {
		return nil, newNoReplicaError(partition)
	}
	defer s.storeUsers.Done()
	response, err := handle(r, group)
	if err == nil {
		return response, nil
	}
	if IsCorruption(err) {
		s.config.OnFatalError(err)
	} else if errors.Is(err, store.ErrACLNotFound) {
		err = apierror.New(apierror.ReplicaNotReady, "%v", err)
	}
	return nil, apierror.Convert(err)
}

// serveRead runs handle after the read barrier: state reflects every write that was acknowledged
// before the request arrived.
func serveRead[Response any](ctx context.Context, s *host, partition uint32, handle func(*replica, *state) (*Response, error)) (*Response, error) {
	return serveRequest(s, partition, func(r *replica, group *changelog.Group) (*Response, error) {
		var barrierIndex uint64
		if err := s.waitForReadBarriers(ctx, []*changelog.Group{group}, func(passed changelog.PassedBarrier) { barrierIndex = passed.AppliedIndex }); err != nil {
			return nil, err
		}
		if err := checkAcknowledged(ctx, r, group, true); err != nil {
			return nil, err
		}
		response, err := readWithinRange(r, func(current *state) (*Response, error) { return handle(r, current) })
		return response, r.confirmRead(ctx, group, barrierIndex, r.recentRecords.getLastIndex(), err)
	})
}

// confirmRead follows a read that relies on the records up to requiredIndex, and may reflect those up to shownIndex. An error such as a missing
// document or a wrong range reflects those too, so it returns readErr only once they are confirmed.
func (r *replica) confirmRead(ctx context.Context, group *changelog.Group, requiredIndex, shownIndex uint64, readErr error) error {
	if fault.IsInjected(fault.SkipReadBarrier) || fault.IsInjected(fault.SkipConfirmation) ||
		IsCorruption(readErr) || apierror.HasCode(readErr, apierror.Overloaded) || apierror.HasCode(readErr, apierror.ReplicaNotReady) {
		return readErr
	}
	err := group.ConfirmState(ctx, shownIndex)
	if err == nil {
		err = group.CompareState(ctx, requiredIndex)
	}
	return cmp.Or(err, checkRecoveryConfiguration(r.state.Load(), group.GetRecoveryNumber()), r.checkToken(ctx), readErr)
}

func (s *host) waitForReadBarriers(ctx context.Context, groups []*changelog.Group, onPassed func(changelog.PassedBarrier)) error {
	if len(groups) == 0 || fault.IsInjected(fault.SkipReadBarrier) {
		return nil
	}
	wait := s.config.Pressure.StartWait()
	defer wait.End()
	return changelog.WaitForReadBarriers(ctx, groups, onPassed)
}

func newNoReplicaError(partition uint32) error {
	return apierror.New(apierror.ReplicaNotReady, "the node has no replica of partition %d", partition)
}
