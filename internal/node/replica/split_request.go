package replica

import (
	"context"
	"time"

	"github.com/genswitch/genswitch/internal/base/apierror"
	"github.com/genswitch/genswitch/internal/base/keyspace"
	"github.com/genswitch/genswitch/internal/base/pb"
	"github.com/genswitch/genswitch/internal/node/changelog"
)

// Writes wait while the record of a split flushes the store, so most of that data is flushed before, for at most splitFlushTimeout.
const splitFlushTimeout = time.Second

// SplitPartition implements pb.DataServer.
func (s *Service) SplitPartition(ctx context.Context, request *pb.SplitPartitionRequest) (*pb.SplitList, error) {
	return serveRequest(s.host, request.PartitionId, func(r *replica, group *changelog.Group) (*pb.SplitList, error) {
		flushCtx, cancel := context.WithTimeout(ctx, splitFlushTimeout)
		defer cancel()
		_ = r.registry.store.FlushUnlessCanceled(flushCtx) // Applying the record flushes the rest, and reports a failure.
		isDetached := request.IsRecovery && group.IsDetached()
		// The barrier keeps a replica that is behind from judging the range.
		if err := group.WaitForReadBarrier(ctx); err != nil && !isDetached {
			return nil, err
		}
		current, err := r.getState()
		if err != nil {
			return nil, err
		}
		if current.keys != keyspace.DecodeRange(request.ExpectedRange) {
			return &pb.SplitList{Splits: current.splits}, nil
		}
		childRange, isFound := current.keys, true
		switch {
		case request.FirstKey != nil:
			childRange.First = keyspace.DecodeKey(request.FirstKey)
		case request.ByLoad:
			childRange.First, isFound = chooseFirstKey(r.load.getSamples(current.keys))
		default:
			childRange.First, isFound = chooseFirstKey(sampleSize(current))
		}
		if _, isSuffix := current.keys.CutSuffix(childRange); !isFound || !isSuffix {
			return nil, apierror.New(apierror.InvalidRequest, "no key divides partition %d", r.id)
		}
		initial := group.GetInitialMembers()
		if initial.IgnoresPlacement = request.IsRecovery; request.DiscardsChild {
			initial.Voters, initial.Learners = nil, nil
		}
		split := &pb.Split{ChildId: request.ChildId, ChildRange: childRange.Encode(), Term: initial.Term, Voters: initial.Voters, Learners: initial.Learners}
		result, err := r.submitRecord(&pb.Record{Split: split}, func(data []byte) (any, error) {
			if isDetached {
				group.AppendDetachedEntry(data)
				return &applyResult{state: current}, nil
			}
			return group.ProposeSplit(ctx, data, initial)
		})
		if err != nil {
			return nil, err
		}
		return &pb.SplitList{Splits: result.state.splits}, nil
	})
}

// ListSplits implements pb.DataServer.
func (s *Service) ListSplits(ctx context.Context, request *pb.ListSplitsRequest) (*pb.SplitList, error) {
	// A router whose write was refused must find the child without waiting for the catalogs.
	if r := s.getReplica(keyspace.PartitionID(request.PartitionId)); r != nil && r.pendingSplit.Load() != nil {
		group := s.config.GetGroup(changelog.GroupID(r.id))
		if group != nil && group.WaitForReadBarrier(ctx) == nil {
			if current := r.state.Load(); current != nil {
				return &pb.SplitList{Splits: current.splits}, nil
			}
		}
	}
	return serveRead(ctx, s.host, request.PartitionId, func(_ *replica, current *state) (*pb.SplitList, error) {
		return &pb.SplitList{Splits: current.splits}, nil
	})
}
