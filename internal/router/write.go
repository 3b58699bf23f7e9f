package router

import (
	"cmp"
	"context"
	"net/http"
	"slices"
	"sync/atomic"

	"github.com/genswitch/genswitch/api"
	"github.com/genswitch/genswitch/internal/base/apierror"
	"github.com/genswitch/genswitch/internal/base/keyspace"
	"github.com/genswitch/genswitch/internal/base/pb"
	"github.com/genswitch/genswitch/internal/cluster/clustermap"
	"github.com/genswitch/genswitch/internal/cluster/dispatch"
	"github.com/genswitch/genswitch/internal/cluster/transport"
)

const (
	// maxInteractiveBytes is the largest write that shares a connection with queries.
	maxInteractiveBytes = 64 << 10
)

var outcomeNames = map[pb.Outcome]string{
	pb.Outcome_OUTCOME_APPLIED:    "applied",
	pb.Outcome_OUTCOME_DUPLICATE:  "duplicate",
	pb.Outcome_OUTCOME_SUPERSEDED: "superseded",
}

func formatWriteResult(partition keyspace.PartitionID, operation *pb.Operation, result *pb.WriteResult) (api.WriteResult, error) {
	const conflict = pb.Outcome_OUTCOME_VERSION_CONFLICT
	switch {
	case result.Outcome == pb.Outcome_OUTCOME_RESTORING:
		return api.WriteResult{}, apierror.NewRestoring(operation.Org)
	case result.Outcome == pb.Outcome_OUTCOME_ORG_ERASED:
		return api.WriteResult{}, apierror.New(apierror.OrgErased, "organization %q has been erased", operation.Org)
	case result.Outcome == pb.Outcome_OUTCOME_REPAIR_OUTDATED:
		return api.WriteResult{}, newOutdatedRepairError(operation, result)
	case result.Outcome == pb.Outcome_OUTCOME_REPAIR_REQUIRED:
		return api.WriteResult{}, newRepairRequiredError(result)
	case result.Outcome == conflict && operation.StuckVersion != 0:
		return api.WriteResult{}, apierror.New(apierror.VersionConflict, "the register has version %d, expected stuck_version %d", result.Version, operation.StuckVersion)
	case result.Outcome == conflict && result.LostVersion != 0 && operation.FeedTimestamp == 0 && operation.Repair == nil:
		return api.WriteResult{}, newDiscardedWriteError(result)
	case result.AclOutcome == conflict || result.Outcome == conflict && operation.Kind == kindSetACL:
		return api.WriteResult{}, apierror.New(apierror.VersionConflict, "the document has a different acl with version %d", operation.Acl.GetVersion())
	case result.Outcome == conflict:
		return api.WriteResult{}, apierror.New(apierror.VersionConflict, "the document has different content with version %d", operation.Version)
	}
	position := keyspace.Position{Timestamp: keyspace.Timestamp(result.Timestamp), Partition: cmp.Or(keyspace.PartitionID(result.AncestorId), partition)}
	return api.WriteResult{
		Result: outcomeNames[result.Outcome], Version: result.Version, Position: position.String(), ACLResult: outcomeNames[result.AclOutcome],
		LostVersion: result.LostVersion,
	}, nil
}

func (s *server) parsePut(ctx context.Context, x *exchange) (*pb.Operation, error) {
	release, err := s.acquireParser(ctx, x, len(x.body))
	if err != nil {
		return nil, err
	}
	defer release()
	var put putJSON
	if err := decodeJSON(x.body, &put); err != nil {
		return nil, err
	}
	operation, err := put.buildOperation(x.org, x.id)
	if err != nil {
		return nil, err
	}
	return operation, rejectPrefixedIDs(operation)
}

func (s *server) handlePutDocument(ctx context.Context, x *exchange) (response, error) {
	operation, err := s.parsePut(ctx, x)
	if err != nil {
		return response{}, err
	}
	refusal := x.refusal
	if refusal == nil {
		var result response
		if result, refusal = s.writeOperation(ctx, pb.WriteClass_WRITE_CLASS_EDIT, operation); !apierror.HasCode(refusal, apierror.Overloaded) {
			return result, refusal
		}
	}
	return s.writeIfRevoking(ctx, x, operation, refusal)
}

func (s *server) handleSetACL(ctx context.Context, x *exchange) (response, error) {
	var body aclJSON
	if err := decodeJSON(x.body, &body); err != nil {
		return response{}, err
	}
	acl, err := body.buildACL("")
	if err != nil {
		return response{}, err
	}
	operation := &pb.Operation{Kind: kindSetACL, Org: x.org, Id: x.id, Acl: acl}
	if err := rejectPrefixedIDs(operation); err != nil {
		return response{}, err
	}
	return s.writeOperation(ctx, pb.WriteClass_WRITE_CLASS_PERMISSION, operation)
}

func (s *server) handleDeleteDocument(ctx context.Context, x *exchange) (response, error) {
	return s.writeWithQueryVersion(ctx, x, &pb.Operation{Kind: kindDelete, Org: x.org, Id: x.id})
}

func (s *server) handleMembership(ctx context.Context, x *exchange) (response, error) {
	operation := &pb.Operation{Kind: kindAddMember, Org: x.org, Id: x.group, Principal: x.principal}
	if x.request.Method == http.MethodDelete {
		operation.Kind = kindRemoveMember
	}
	isVerbatim, err := x.getQueryBoolean("verbatim")
	if err == nil && !isVerbatim {
		err = rejectPrefixedIDs(operation)
	}
	if err != nil {
		return response{}, err
	}
	return s.writeWithQueryVersion(ctx, x, operation)
}

func (s *server) writeWithQueryVersion(ctx context.Context, x *exchange, operation *pb.Operation) (response, error) {
	parsed, ok := parseVersion(x.query.Get("version"))
	if !ok {
		return response{}, newInvalidError("the query parameter version is required, and must be %s", versionDescription)
	}
	operation.Version = int64(parsed)
	return s.writeOperation(ctx, pb.WriteClass_WRITE_CLASS_PERMISSION, operation)
}

func (s *server) writeOperation(ctx context.Context, class pb.WriteClass, operation *pb.Operation) (response, error) {
	key, mayBeApplied := keyspace.GetOperationKey(operation), false
	result, err := followSplits(ctx, s, keyspace.Range{First: key, Last: key}, func(current *clustermap.Map) (api.WriteResult, error) {
		partition := current.FindPartition(key).ID
		outcome, err := s.writeRecord(ctx, partition, class, []*pb.Operation{operation}, mayBeApplied)
		if mayBeApplied = mayBeApplied || outcome.hasUnknownAttempt; err != nil {
			return api.WriteResult{}, err
		}
		return formatWriteResult(partition, operation, outcome.results[0])
	})
	if mayBeApplied {
		err = convertRefusalToUnavailable(err)
	}
	return response{body: &result}, err
}

// convertRefusalToUnavailable is for a write of which another attempt may have been applied. A 4xx would deny that.
func convertRefusalToUnavailable(err error) error {
	if apierror.HasCode(err, apierror.Overloaded) || apierror.HasCode(err, apierror.OrgErased) || apierror.HasCode(err, apierror.VersionConflict) {
		return apierror.New(apierror.Unavailable, "an earlier attempt's outcome is unknown, and the retry was refused: %s", apierror.Convert(err).Detail)
	}
	return err
}

type recordOutcome struct {
	// results covers the first operations, at least one unless there was an error. The others remain to be written.
	results []*pb.WriteResult
	// hasUnknownAttempt means that an attempt other than that of results may have been applied.
	hasUnknownAttempt bool
}

// writeRecord sets hasUnknownAttempt also if it fails. After Overloaded, no operation was applied. mayBeApplied
// tells that an earlier call for the first operation had an unknown attempt.
//
// A partition fences a write whose version a repair has discarded, until the write is sent again with the timestamp of that
// reply. Nobody reads the reply to an abandoned attempt, so that cannot undo the repair, however late it arrives.
func (s *server) writeRecord(
	ctx context.Context, partition keyspace.PartitionID, class pb.WriteClass, operations []*pb.Operation, mayBeApplied bool,
) (recordOutcome, error) {
	for fenceTimestamp := uint64(0); ; {
		outcome, err := s.sendRecord(ctx, &pb.WriteRequest{PartitionId: uint32(partition), Class: class, Operations: operations, FenceTimestamp: fenceTimestamp})
		fencedIndex := slices.IndexFunc(outcome.results, func(result *pb.WriteResult) bool { return result.Outcome == pb.Outcome_OUTCOME_FENCED })
		switch {
		case fencedIndex < 0:
			return outcome, err
		case fencedIndex > 0:
			return recordOutcome{outcome.results[:fencedIndex], outcome.hasUnknownAttempt}, nil
		case mayBeApplied || outcome.hasUnknownAttempt:
			return recordOutcome{hasUnknownAttempt: true}, apierror.New(apierror.Unavailable,
				"an earlier attempt's outcome is unknown, and it was not repeated because a repair has discarded its version")
		}
		fenceTimestamp = outcome.results[0].Timestamp
	}
}

func chooseTraffic(requestBytes int) transport.Traffic {
	if requestBytes > maxInteractiveBytes {
		return transport.BulkTraffic
	}
	return transport.InteractiveTraffic
}

func (s *server) sendRecord(ctx context.Context, request *pb.WriteRequest) (recordOutcome, error) {
	partition, operations := keyspace.PartitionID(request.PartitionId), request.Operations
	// An attempt that is counted only after CallLeader has returned has a canceled context, and sends nothing.
	var unrefusedCount atomic.Int32
	reply, err := dispatch.CallLeader(ctx, s.dispatcher, partition, chooseTraffic(request.SizeVT()), func(ctx context.Context, client pb.DataClient) (*pb.WriteResponse, error) {
		unrefusedCount.Add(1)
		reply, err := client.Write(ctx, request)
		if err != nil && slices.Contains(refusalCodes, apierror.Convert(err).Code) {
			unrefusedCount.Add(-1)
		}
		return reply, err
	})
	if err == nil && (len(reply.Results) == 0 || len(reply.Results) > len(operations)) {
		err = apierror.New(apierror.Unavailable, "partition %d returned %d results, expected 1 to %d", partition, len(reply.Results), len(operations))
	}
	if err != nil {
		return recordOutcome{hasUnknownAttempt: unrefusedCount.Load() > 0}, err
	}
	return recordOutcome{reply.Results, unrefusedCount.Load() > 1}, nil
}

// refusalCodes are the errors of a node after which an attempt is never applied.
var refusalCodes = []apierror.Code{apierror.NotLeader, apierror.ReplicaNotReady, apierror.Overloaded, apierror.WrongRange}
