package replica

import (
	"context"

	"github.com/genswitch/genswitch/internal/base/apierror"
	"github.com/genswitch/genswitch/internal/base/keyspace"
	"github.com/genswitch/genswitch/internal/base/pb"
	"github.com/genswitch/genswitch/internal/node/replica/query"
	"github.com/genswitch/genswitch/internal/node/replica/store"
)

// feedState is what a replica keeps in memory for readers of the feed.
type feedState struct {
	feedSnapshots     feedSnapshotSet
	recentMemberships membershipLog
	membershipHold    membershipHold
	// dependentTimestamp is the greatest store.Batch.DependentTimestamp since the state's loadTimestamp. applyMutex guards it.
	dependentTimestamp keyspace.Timestamp
}

// feedService serves the change feed and the snapshots of cuts.
type feedService struct {
	*host
	readLimiter *query.Limiter
}

// ReadChanges implements pb.DataServer.
func (s *feedService) ReadChanges(ctx context.Context, request *pb.ReadChangesRequest) (*pb.ReadChangesResponse, error) {
	keepsSnapshot := request.SnapshotAction == pb.SnapshotAction_SNAPSHOT_ACTION_KEEP
	if request.SnapshotAction != pb.SnapshotAction_SNAPSHOT_ACTION_NONE && !keepsSnapshot {
		return s.readKeptChanges(ctx, request)
	}
	return serveRead(ctx, s.host, request.PartitionId, func(r *replica, current *state) (*pb.ReadChangesResponse, error) {
		if err := current.closedScopes.CheckRange(current.keys.Intersect(store.GetRequestedKeys(request)), request.OmittedOrgs...); err != nil {
			return nil, err
		}
		taken, err := r.takeFeedSnapshot(current, request.SnapshotId)
		if err != nil {
			return nil, err
		}
		defer taken.releaseReference()
		response, err := s.readSnapshotChanges(ctx, taken, request)
		if err != nil {
			return nil, err
		}
		response.DependentTimestamp, response.RecoveryNumber = uint64(taken.dependentTimestamp), current.configuration.GetRecoveryNumber()
		if keepsSnapshot {
			r.feedSnapshots.keepSnapshot(taken, getSnapshotOwner(store.GetRequestedKeys(request), false))
		}
		if !taken.groupFilter.IsEmpty() {
			response.GroupFilter, err = taken.groupFilter.ToBytes()
		}
		return response, err
	})
}

func (s *feedService) readSnapshotChanges(ctx context.Context, shared *feedSnapshot, request *pb.ReadChangesRequest) (*pb.ReadChangesResponse, error) {
	reply := s.readLimiter.NewReply(request.Org)
	defer reply.ReleaseAfter(ctx)
	snapshot := *shared.snapshot
	snapshot.ReserveBytes = func(byteCount int) error { return reply.GrowTo(ctx, int64(byteCount)) }
	return snapshot.ReadChanges(request)
}

// checkCatalog returns ReplicaNotReady if the catalog of current no longer follows the store. It requires applyMutex.
func (r *replica) checkCatalog(current *state) error {
	if latest := r.state.Load(); latest == nil || latest.catalog != current.catalog {
		return apierror.New(apierror.ReplicaNotReady, "partition %d is being replaced on this node", r.id)
	}
	return nil
}
