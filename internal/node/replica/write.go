package replica

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/genswitch/genswitch/internal/base/apierror"
	"github.com/genswitch/genswitch/internal/base/fault"
	"github.com/genswitch/genswitch/internal/base/keyspace"
	"github.com/genswitch/genswitch/internal/base/pb"
	"github.com/genswitch/genswitch/internal/node/changelog"
	"github.com/genswitch/genswitch/internal/node/replica/store"
)

// Write implements pb.DataServer. It keeps the operations of erased organizations out of the log. An erasure is
// irreversible, so they need no position in it.
func (s *Service) Write(ctx context.Context, request *pb.WriteRequest) (*pb.WriteResponse, error) {
	var erasedIndexes []int
	for i, operation := range request.Operations {
		if operation.Kind != pb.OperationKind_OPERATION_KIND_ERASE_ORG && s.store.IsErased(operation.Org, keyspace.GetOperationKey(operation)) {
			erasedIndexes = append(erasedIndexes, i)
		}
	}
	if len(erasedIndexes) > 0 {
		request = request.CloneVT()
	}
	for _, index := range slices.Backward(erasedIndexes) {
		request.Operations = slices.Delete(request.Operations, index, index+1)
	}
	response, err := s.writeAfterHolds(ctx, request)
	if err != nil {
		if r := s.getReplica(keyspace.PartitionID(request.PartitionId)); r != nil && slices.ContainsFunc(request.Operations, isErasure) {
			r.hasFailedErasure.Store(true)
		}
		return nil, err
	}
	for _, index := range erasedIndexes {
		if index <= len(response.Results) {
			response.Results = slices.Insert(response.Results, index, &pb.WriteResult{Outcome: pb.Outcome_OUTCOME_ORG_ERASED})
		}
	}
	return response, nil
}

// writeOperations truncates request.Operations at maxRecordACLBytes.
func (s *Service) writeOperations(ctx context.Context, request *pb.WriteRequest) (*pb.WriteResponse, error) {
	return serveRequest(s, request.PartitionId, func(r *replica, group *changelog.Group) (*pb.WriteResponse, error) {
		if current := r.state.Load(); current != nil {
			r.membershipHold.waitForHold(ctx, current.keys, request.Operations)
		}
		class := changelog.ClassUrgent
		if request.Class != pb.WriteClass_WRITE_CLASS_PERMISSION {
			var maxLag time.Duration
			if class, maxLag = changelog.ClassEdit, maxLagForEdits; request.Class == pb.WriteClass_WRITE_CLASS_BULK {
				class, maxLag = changelog.ClassBulk, maxLagForBulk
			}
			if current := r.state.Load(); current != nil && group.GetStatus().IsLeader {
				if err := s.checkIndexingLag(r, current, request.Operations, maxLag); err != nil {
					return nil, err
				}
			}
		} else if slices.ContainsFunc(request.Operations, isPut) {
			if err := group.CheckUrgentEditSpace(); err != nil {
				return nil, err
			}
		} else if len(request.Operations) > 0 && !slices.ContainsFunc(request.Operations, isErasure) {
			if err := group.CheckPermissionSpace(); err != nil {
				return nil, err
			}
		}
		aclRevision := s.store.PendingACLs.GetRevision()
		operationCount, aclBytes, err := s.store.MeasureACLWork(request.Operations, maxRecordACLBytes)
		if err != nil {
			return nil, err
		}
		request.Operations = request.Operations[:operationCount]
		cost := estimateCost(request.Operations) + aclBytes
		if group.GetStatus().IsLeader {
			release, err := s.limiter.admitRecord(ctx, request, cost, aclBytes)
			if err != nil {
				return nil, err
			}
			defer func() {
				if ctx.Err() == nil {
					release()
				} else {
					// The record stays in the log without its caller, whose retries must not lengthen that backlog.
					group.RunAfterProposals(release)
				}
			}()
			if cost > largeRecordBytes && class != changelog.ClassUrgent && !s.waitForIndexingCapacity(ctx, r.state.Load(), cost) {
				return nil, apierror.New(apierror.Overloaded, "the node's indexing queue is too long for a record of %d bytes", cost)
			}
		}
		// A wide ACL may have passed the record while that waited.
		if s.store.PendingACLs.GetRevision() != aclRevision {
			if operationCount, _, err = s.store.MeasureACLWork(request.Operations, maxRecordACLBytes); err != nil {
				return nil, err
			}
			request.Operations = request.Operations[:operationCount]
		}
		// A node that lacks the keys would not learn of their erasure.
		if current := r.state.Load(); current != nil && group.GetStatus().IsLeader {
			if err := r.checkRecord(current, &pb.Record{Operations: request.Operations}); err != nil {
				return nil, err
			}
		}
		result, err := s.proposeWrite(ctx, group, request, class, cost)
		if err != nil {
			return nil, err
		}
		if fault.IsPlanted(fault.ApplyRefusedWrites) {
			return nil, apierror.New(apierror.Overloaded, "partition %d refuses a write that it has applied", r.id)
		}
		if class != changelog.ClassUrgent {
			result.paceWriter(ctx, &r.lags, request.Operations, cost)
		}
		return &pb.WriteResponse{Results: result.writes}, nil
	})
}

// proposeWrite reports the latency of a small record to the pressure controller.
func (s *Service) proposeWrite(ctx context.Context, group *changelog.Group, request *pb.WriteRequest, class changelog.Class, cost int64) (*applyResult, error) {
	defer s.store.PendingACLs.AddRecord(request.Operations)()
	if cost <= largeRecordBytes {
		defer s.config.Pressure.StartWait().End()
	}
	return proposeRecord(ctx, group, &pb.Record{Operations: request.Operations, FenceTimestamp: request.FenceTimestamp, EndsHolds: request.EndsHolds}, class)
}

// Append implements pb.DataServer.
func (s *Service) Append(ctx context.Context, request *pb.AppendRequest) (*pb.AppendResponse, error) {
	return serveRequest(s, request.PartitionId, func(r *replica, group *changelog.Group) (*pb.AppendResponse, error) {
		if request.MembershipHoldNanoseconds > 0 && group.GetStatus().IsLeader {
			r.membershipHold.startHold(time.Duration(request.MembershipHoldNanoseconds))
		}
		result, err := proposeRecord(ctx, group, &pb.Record{
			Timestamp: request.CloseTimestamp, Configuration: request.Configuration,
			VerificationId: request.VerificationId, InitialRange: request.InitialRange, Cut: request.Cut,
		}, changelog.ClassUrgent)
		if err != nil {
			return nil, err
		}
		return &pb.AppendResponse{
			Range: result.state.keys.Encode(), Timestamp: uint64(result.state.clock), ConfigurationRevision: result.state.configuration.Revision,
			Cut: result.cut,
		}, nil
	})
}

func proposeRecord(ctx context.Context, group *changelog.Group, record *pb.Record, class changelog.Class) (*applyResult, error) {
	return submitRecord(record, func(data []byte) (any, error) { return group.Propose(ctx, data, class) })
}

// submitRecord completes and encodes record, and returns the result of applying it through propose.
func submitRecord(record *pb.Record, propose func(data []byte) (any, error)) (*applyResult, error) {
	// A record that cannot be applied would stop every replica, also after a restart.
	for _, operation := range record.Operations {
		if !store.CanApplyKind(operation.Kind) {
			return nil, apierror.New(apierror.InvalidRequest, "operation kind %d is unknown to this version", operation.Kind)
		}
	}
	record.Timestamp = max(record.Timestamp, uint64(max(fault.GetWallTime().UnixNano(), 1)))
	record.FormatVersion = recordFormatVersion
	data, err := record.MarshalVT()
	if err != nil {
		return nil, fmt.Errorf("encode log record: %w", err)
	}
	applied, err := propose(data)
	if err != nil {
		return nil, err
	}
	result := applied.(*applyResult)
	return result, result.refusal
}
