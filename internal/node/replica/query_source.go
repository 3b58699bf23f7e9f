package replica

import (
	"context"
	"slices"
	"time"

	"github.com/genswitch/genswitch/internal/base/keyspace"
	"github.com/genswitch/genswitch/internal/base/pb"
	"github.com/genswitch/genswitch/internal/node/changelog"
	"github.com/genswitch/genswitch/internal/node/replica/query"
)

// NewQueryServer returns the server of searches on the service's replicas.
func (s *Service) NewQueryServer(metrics *query.Metrics, isRecovering func() bool) *query.Server {
	return query.NewServer(query.Config{
		Source: s, Store: s.store, CacheBytes: s.config.ResultCacheBytes, Metrics: metrics, RecordWait: s.config.Pressure.RecordSearch,
		Limiter: s.readService.readLimiter, IsRecovering: isRecovering, IsPaging: s.config.Pressure.IsPaging,
	})
}

// ReadReplicas implements query.Source. All barriers start before it waits for the first, so they share their messages.
func (s *Service) ReadReplicas(ctx context.Context, reads []*pb.PartitionRead, timings []*pb.PartitionTimings, read func([]query.Replica) error) error {
	if len(reads) == 0 {
		return nil
	}
	_, err := serveRequest(s.host, reads[0].PartitionId, func(*replica, *changelog.Group) (*struct{}, error) {
		replicas, barriers := make([]query.Replica, len(reads)), make([]*changelog.Group, 0, len(reads))
		groups := make([]*changelog.Group, len(reads))
		for i, read := range reads {
			r, group := s.getReplica(keyspace.PartitionID(read.PartitionId)), s.config.GetGroup(changelog.GroupID(read.PartitionId))
			if r == nil || group == nil {
				return nil, newNoReplicaError(read.PartitionId)
			}
			if replicas[i], groups[i] = r, group; !r.hasApplied(keyspace.Timestamp(read.MinTimestamp)) {
				barriers = append(barriers, group)
			}
		}
		start, seenIndexes := time.Now(), make([]uint64, len(reads))
		err := s.waitForReadBarriers(ctx, barriers, func(passed changelog.PassedBarrier) {
			i := slices.Index(groups, passed.Group)
			timings[i].Barrier, timings[i].VoterNodeId, seenIndexes[i] = int64(passed.PassTime.Sub(start)), uint64(passed.LastSender), passed.AppliedIndex
		})
		if err != nil {
			return nil, err
		}
		err = read(replicas)
		// These precede the first wait, during which the other partitions apply entries that the read has not seen.
		for i, r := range replicas {
			seenIndexes[i] = max(seenIndexes[i], r.(*replica).visibleIndex.Load())
		}
		for i, r := range replicas {
			r.(*replica).load.searchNanoseconds.Add(uint64(timings[i].Run))
			confirmationStart := time.Now()
			err = r.(*replica).confirmRead(ctx, groups[i], seenIndexes[i], err)
			timings[i].Confirmation = int64(time.Since(confirmationStart))
		}
		return nil, err
	})
	return err
}

// ReadState implements query.Replica.
func (r *replica) ReadState(read func(query.State) error) error {
	_, err := readWithinRange(r, func(current *state) (*struct{}, error) {
		return nil, read(query.State{
			Keys: current.keys, Clock: current.clock, Configuration: current.configuration, Generations: current.generations,
			Documents: current.catalog, CatalogNumber: current.catalogNumber, SplitTime: current.splitTime,
			ClosedScopes: current.closedScopes,
		})
	})
	return err
}

// RecordSearch implements query.Replica.
func (r *replica) RecordSearch(org string) {
	r.load.recordRequest(func() keyspace.Key { return keyspace.GetHomeKey(org) })
}
