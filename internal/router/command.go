package router

import (
	"context"
	"crypto/sha256"
	"fmt"
	"net/http"
	"slices"
	"strconv"
	"sync/atomic"

	"google.golang.org/grpc"

	"github.com/genswitch/genswitch/api"
	"github.com/genswitch/genswitch/internal/base/apierror"
	"github.com/genswitch/genswitch/internal/base/pb"
	clusterversion "github.com/genswitch/genswitch/internal/cluster/version"
)

const requestIDBytes = 16

// missingPreconditionError is a refusal with the code PreconditionRequired.
type missingPreconditionError struct {
	error
	// route has the current sequence and epoch.
	route *pb.RouteInfo
}

func (e *missingPreconditionError) Unwrap() error { return e.error }

// callCommand is callControl for a request that changes a generation, the route or a drain. It stores the identity
// that all attempts share in *identity, which is a field of request.
func callCommand[Request, Reply any](ctx context.Context, s *server, x *exchange,
	method func(pb.ControlClient, context.Context, *Request, ...grpc.CallOption) (*Reply, error), request *Request, identity **pb.CommandIdentity,
) (*Reply, error) {
	sequence, err := resolveSequence(ctx, s, x, request)
	if err != nil {
		return nil, err
	}
	*identity = &pb.CommandIdentity{RequestId: computeRequestID(x, clusterversion.GetVersion(s.routing.GetMap().Configuration)), Sequence: sequence}
	var attemptCount atomic.Int64
	reply, err := callControl(ctx, s, func(client pb.ControlClient, ctx context.Context, request *Request, _ ...grpc.CallOption) (*Reply, error) {
		attemptCount.Add(1)
		reply, err := method(client, ctx, request)
		if apierror.HasCode(err, apierror.NotLeader) {
			attemptCount.Add(-1)
		}
		return reply, err
	}, request)
	// If another attempt may have been applied, the code stays internal and becomes a 503.
	if apierror.HasCode(err, apierror.CommandExpired) && attemptCount.Load() == 1 {
		return nil, &apierror.Error{Code: apierror.EpochConflict, Detail: apierror.Convert(err).Detail}
	}
	return reply, err
}

// callConditionalCommand is callCommand for a request of which the controller decides whether it needs a sequence.
func callConditionalCommand[Request, Reply any](ctx context.Context, s *server, x *exchange,
	method func(pb.ControlClient, context.Context, *Request, ...grpc.CallOption) (*Reply, error), request *Request, identity **pb.CommandIdentity,
) (*Reply, error) {
	if x.request.Header.Get(api.SequenceHeader) == "" {
		if reply, err := callControl(ctx, s, method, request); !apierror.HasCode(err, apierror.PreconditionRequired) {
			return reply, err
		}
	}
	return callCommand(ctx, s, x, method, request, identity)
}

// computeRequestID covers the request's content and the client's sequence, so that a reused ID cannot suppress another request.
// The polls of a drain share an identity, although they advance the sequence, and name by ID a node that was first named by address.
func computeRequestID(x *exchange, version clusterversion.Version) []byte {
	name := x.name
	switch x.endpoint.pattern {
	case drainPattern:
		name = ""
	case restorePattern:
		name = x.id
	}
	content := fmt.Appendf(nil, "%q %s %s %q %q %s", x.getRequestID(), x.endpoint.method, x.endpoint.pattern, name, x.query.Encode(), x.body)
	if isPoll := x.endpoint.pattern == drainPattern && x.endpoint.method == http.MethodPost; !isPoll && version >= clusterversion.Version3 {
		content = append([]byte(x.request.Header.Get(api.SequenceHeader)), content...)
	}
	digest := sha256.Sum256(content)
	return digest[:requestIDBytes]
}

func (x *exchange) setSequence(sequence uint64) {
	x.writer.Header().Set(api.SequenceHeader, strconv.FormatUint(sequence, 10))
}

func parseSequence(subject, text string) (uint64, error) {
	sequence, err := strconv.ParseUint(text, 10, 64)
	if err != nil {
		return 0, newInvalidError("%s is %.40q, expected the %s of a response of GET /v1/route", subject, text, api.SequenceHeader)
	}
	return sequence, nil
}

// resolveSequence returns the client's sequence, or the current one if the if_epoch of request rules out a late attempt.
func resolveSequence(ctx context.Context, s *server, x *exchange, request any) (uint64, error) {
	if text := x.request.Header.Get(api.SequenceHeader); text != "" {
		return parseSequence("the header "+api.SequenceHeader, text)
	}
	route, err := callControl(ctx, s, pb.ControlClient.GetRoute, &pb.GetRouteRequest{IncludesSequence: true})
	if err != nil {
		return 0, err
	}
	cause := explainMissingSequence(request, route)
	if cause == "" {
		return route.Sequence, nil
	}
	x.setSequence(route.Sequence)
	return 0, &missingPreconditionError{route: route, error: apierror.New(apierror.PreconditionRequired,
		"%s, so a delayed attempt could undo a later change: repeat it with the header of GET /v1/route, as in curl -H '%s: %d'",
		cause, api.SequenceHeader, route.Sequence)}
}

// explainMissingSequence returns why request needs a sequence, or "" if its if_epoch suffices.
func explainMissingSequence(request any, route *pb.RouteInfo) string {
	var ifEpoch *uint64
	switch request := request.(type) {
	case *pb.CutoverRequest:
		if ifEpoch = request.IfEpoch; ifEpoch != nil && *ifEpoch == route.Epoch && slices.Contains(route.CanceledGenerations, request.Name) {
			return fmt.Sprintf("the request has only if_epoch, and a request that conflicts with a cutover to %q may have succeeded within epoch %d", request.Name, route.Epoch)
		}
	case *pb.RollbackRequest:
		ifEpoch = request.IfEpoch
	case *pb.DropGenerationRequest:
		if ifEpoch = request.IfEpoch; ifEpoch == nil || request.IfId == 0 {
			return fmt.Sprintf("the request has neither %s nor both if_id and if_epoch (now %d)", api.SequenceHeader, route.Epoch)
		}
	default:
		return "the request has no " + api.SequenceHeader
	}
	if ifEpoch == nil {
		return fmt.Sprintf("the request has neither %s nor if_epoch (now %d)", api.SequenceHeader, route.Epoch)
	}
	return ""
}
