package replica

import (
	"context"
	"slices"
	"sync/atomic"
	"time"

	"github.com/genswitch/genswitch/internal/base/keyspace"
	"github.com/genswitch/genswitch/internal/base/pb"
	"github.com/genswitch/genswitch/internal/node/changelog"
	"github.com/genswitch/genswitch/internal/node/replica/query"
)

// NewQueryServer returns the server of searches on the service's replicas.
func (s *Service) NewQueryServer(metrics *query.Metrics, isRecovering func() bool) *query.Server {
	return query.NewServer(query.Config{
		Source: s, Store: s.store, Metrics: metrics, RecordWait: s.config.Pressure.RecordSearch,
		Limiter: s.readService.readLimiter, IsRecovering: isRecovering, IsPaging: s.config.Pressure.IsPaging,
	})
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
			if searched[i].replica, searched[i].group, replicas[i] = r, group, &searched[i]; !r.hasApplied(keyspace.Timestamp(read.MinTimestamp)) {
				barriers = append(barriers, group)
			}
		}
		start := time.Now()
		err := s.waitForReadBarriers(ctx, barriers, func(passed changelog.PassedBarrier) {
			i := slices.IndexFunc(replicas, func(r query.Replica) bool { return r.(*searchedReplica).group == passed.Group })
			timings[i].Barrier, timings[i].VoterNodeId, searched[i].seenIndex = int64(passed.PassTime.Sub(start)), uint64(passed.LastSender), passed.AppliedIndex
		})
		if err != nil {
			return nil, err
		}
		err = read(replicas)
		// These precede the first wait, during which the other partitions apply entries that the read has not seen.
		for i := range searched {
			if r := &searched[i]; err != nil || !r.isPinned.Load() {
				r.seenIndex = max(r.seenIndex, r.visibleIndex.Load())
			}
		}
		for i := range searched {
			r, confirmationStart := &searched[i], time.Now()
			r.load.searchNanoseconds.Add(uint64(timings[i].Run))
			err = r.confirmRead(ctx, r.group, r.seenIndex, err)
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
	// seenIndex is the last entry that the call may have seen, while isPinned is set. Otherwise it may see every applied one.
	seenIndex uint64
	isPinned  atomic.Bool
}

// PinState implements query.Replica. A busy partition applies further entries during every search, and confirming those would take a round trip after it.
func (r *searchedReplica) PinState() {
	if index := r.visibleIndex.Load(); index > r.seenIndex && r.group != nil {
		r.seenIndex = index
		r.group.RequestConfirmation(index)
	}
	r.isPinned.Store(true)
}

// UnpinState implements query.Replica.
func (r *searchedReplica) UnpinState() { r.isPinned.Store(false) }

// ReadState implements query.Replica.
func (r *searchedReplica) ReadState(read func(query.State) error) error {
	_, err := readWithinRange(r.replica, func(current *state) (*struct{}, error) {
		return nil, read(query.State{
			Keys: current.keys, Clock: current.clock, Configuration: current.configuration, Generations: current.generations,
			Documents: current.catalog, CatalogNumber: current.catalogNumber, SplitTime: current.splitTime,
			ClosedScopes: current.closedScopes,
		})
	})
	return err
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
