package replica

import (
	"context"
	"math"
	"slices"
	"sync/atomic"
	"time"

	"github.com/genswitch/genswitch/internal/base/fault"
	"github.com/genswitch/genswitch/internal/base/keyspace"
	"github.com/genswitch/genswitch/internal/base/pb"
	"github.com/genswitch/genswitch/internal/node/changelog"
	"github.com/genswitch/genswitch/internal/node/replica/query"
)

// NewQueryServer returns the server of searches on the service's replicas.
func (s *Service) NewQueryServer(metrics *query.Metrics, isRecovering func() bool) *query.Server {
	return query.NewServer(query.Config{
		Source: s, DescribeWitness: s.describeWitness, Store: s.store, Metrics: metrics, RecordWait: s.config.Pressure.RecordSearch,
		Limiter: s.readService.readLimiter, IsRecovering: isRecovering,
	})
}

func (s *Service) describeWitness(partitionID uint32) *pb.ReplicaReport {
	if group := s.config.GetGroup(changelog.GroupID(partitionID)); group != nil {
		return group.DescribeWitness()
	}
	return nil
}

// ReadReplicas implements query.Source. All barriers start before it waits for the first, so they share their messages.
func (s *Service) ReadReplicas(ctx context.Context, reads []*pb.PartitionRead, timings []*pb.PartitionTimings, read func([]query.Replica) error) error {
	if len(reads) == 0 {
		return nil
	}
	_, err := serveRequest(s.host, reads[0].PartitionId, func(*replica, *changelog.Group) (*struct{}, error) {
		replicas, searched, barriers := make([]query.Replica, len(reads)), make([]searchedReplica, len(reads)), make([]*changelog.Group, 0, len(reads))
		for i, read := range reads {
			r, group := s.getReplica(keyspace.PartitionID(read.PartitionId)), s.config.GetGroup(changelog.GroupID(read.PartitionId))
			if r == nil || group == nil {
				return nil, newNoReplicaError(read.PartitionId)
			}
			searched[i].replica, searched[i].group, replicas[i] = r, group, &searched[i]
			if token := keyspace.Timestamp(read.MinTimestamp); r.hasApplied(token) {
				searched[i].requiredIndex = r.recentRecords.findIndex(token)
				continue
			} else if read.IsWitnessed && r.recentRecords.getLastIndex() >= findAcknowledged(ctx, r).GetIndex() {
				timings[i].Reader = group.DescribeReader()
			}
			if timings[i].Reader == nil {
				barriers = append(barriers, group)
			}
		}
		start := time.Now()
		err := s.waitForReadBarriers(ctx, barriers, func(passed changelog.PassedBarrier) {
			i := slices.IndexFunc(replicas, func(r query.Replica) bool { return r.(*searchedReplica).group == passed.Group })
			timings[i].Barrier, timings[i].VoterNodeId, searched[i].requiredIndex = int64(passed.PassTime.Sub(start)), uint64(passed.LastSender), passed.AppliedIndex
		})
		// A read token needs no check, since it is from an answer of the same search.
		for i := 0; i < len(searched) && err == nil; i++ {
			if r := &searched[i]; timings[i].Reader != nil || slices.Contains(barriers, r.group) {
				err = checkAcknowledged(ctx, r.replica, r.group, timings[i].Reader == nil)
			}
		}
		if err != nil {
			return nil, err
		}
		err = read(replicas)
		// These precede the first wait, during which the other partitions apply entries that the read has not seen.
		for i := range searched {
			r := &searched[i]
			if err != nil || r.dependency.Load() == 0 {
				r.dependency.Store(math.MaxUint64)
			}
			r.shownIndex = r.recentRecords.findIndex(keyspace.Timestamp(r.dependency.Load()))
		}
		for i := range searched {
			r, confirmationStart := &searched[i], time.Now()
			r.load.searchNanoseconds.Add(uint64(timings[i].Run))
			err = r.confirmRead(ctx, r.group, r.requiredIndex, r.shownIndex, err)
			timings[i].Confirmation = int64(time.Since(confirmationStart))
		}
		return nil, err
	})
	return err
}

// searchedReplica implements query.Replica for one call.
type searchedReplica struct {
	*replica
	group *changelog.Group
	// These are the arguments of confirmRead.
	requiredIndex, shownIndex uint64
	// dependency is the greatest argument of AddDependency, or 0 before the first.
	dependency atomic.Uint64
}

// AddDependency implements query.Replica.
func (r *searchedReplica) AddDependency(timestamp keyspace.Timestamp) {
	for previous := uint64(0); previous < max(uint64(timestamp), 1) && !r.dependency.CompareAndSwap(previous, max(uint64(timestamp), 1)); {
		previous = r.dependency.Load()
	}
	if r.group != nil && !fault.IsInjected(fault.SkipReadBarrier) {
		r.group.RequestConfirmation(r.recentRecords.findIndex(timestamp))
	}
}

// FindConfirmedTimestamp implements query.Replica.
func (r *searchedReplica) FindConfirmedTimestamp(clock keyspace.Timestamp) keyspace.Timestamp {
	if r.group == nil {
		return clock
	}
	return r.recentRecords.findClock(r.group.GetConfirmedIndex(), clock)
}

// ReadState implements query.Replica.
func (r *searchedReplica) ReadState(read func(query.State) error) error {
	_, err := readWithinRange(r.replica, func(current *state) (*struct{}, error) {
		return nil, read(query.State{
			Keys: current.keys, Clock: current.clock, Configuration: current.configuration, Generations: current.generations,
			Documents: current.catalog, HistoryID: r.getHistoryID(current), SplitTime: current.splitTime,
			ClosedScopes: current.closedScopes,
		})
	})
	return err
}

func (r *searchedReplica) getHistoryID(current *state) uint64 {
	if r.group == nil {
		return 0
	}
	return changelog.HashHistory(r.group, current.getRecoveryNumber())
}

// ListMembershipChanges implements query.Replica. They only keep a router's guesses current, and so need no confirmation.
func (r *searchedReplica) ListMembershipChanges(org string, after keyspace.Timestamp, maxCount int) *pb.MembershipList {
	current := r.state.Load()
	entries, isComplete := r.recentMemberships.listEntries(uint64(after))
	if current == nil || !isComplete || after < current.loadTimestamp || len(entries) > maxCount {
		return nil
	}
	changes := &pb.MembershipList{Timestamp: uint64(current.clock)}
	for _, entry := range entries {
		if operation := entry.change.Operation; operation.GetOrg() == org && entry.change.Timestamp <= changes.Timestamp {
			isRemoved := operation.Kind != pb.OperationKind_OPERATION_KIND_ADD_MEMBER
			changes.Entries = append(changes.Entries, &pb.MembershipEntry{Member: operation.Principal, Group: "group:" + operation.Id, IsRemoved: isRemoved})
		}
	}
	return changes
}

// RecordSearch implements query.Replica.
func (r *searchedReplica) RecordSearch(org string) {
	r.load.recordRequest(func() keyspace.Key { return keyspace.GetHomeKey(org) })
}
