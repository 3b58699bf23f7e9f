package transport

import (
	"cmp"
	"context"

	"google.golang.org/grpc"
	"google.golang.org/grpc/metadata"

	"github.com/genswitch/genswitch/internal/base/pb"
)

// In a plain gRPC call, these replace pb.MultiplexedCall.TokenCheck and Acknowledged.
const tokenCheckMetadataKey, acknowledgedMetadataKey = "token-check-bin", "acknowledged-bin"

type (
	tokenCheckKey   struct{}
	acknowledgedKey struct{}
)

// WithTokenCheck makes unary calls pass check on to their handlers. It returns ctx itself if check is nil.
func WithTokenCheck(ctx context.Context, check *pb.TokenCheck) context.Context {
	if check == nil {
		return ctx
	}
	return context.WithValue(ctx, tokenCheckKey{}, check)
}

// GetTokenCheck returns the argument of WithTokenCheck, in the caller or in its handler, or nil.
func GetTokenCheck(ctx context.Context) *pb.TokenCheck {
	check, _ := ctx.Value(tokenCheckKey{}).(*pb.TokenCheck)
	return check
}

// WithAcknowledged makes unary calls pass entries on to their handlers. It returns ctx itself if there are none.
func WithAcknowledged(ctx context.Context, entries []*pb.AcknowledgedEntry) context.Context {
	if len(entries) == 0 {
		return ctx
	}
	return context.WithValue(ctx, acknowledgedKey{}, entries)
}

func listAcknowledged(ctx context.Context) []*pb.AcknowledgedEntry {
	entries, _ := ctx.Value(acknowledgedKey{}).([]*pb.AcknowledgedEntry)
	return entries
}

// FindAcknowledged returns the entry of WithAcknowledged for a partition, or nil.
func FindAcknowledged(ctx context.Context, partitionID uint32) *pb.AcknowledgedEntry {
	for _, entry := range listAcknowledged(ctx) {
		if entry.PartitionId == partitionID {
			return entry
		}
	}
	return nil
}

// withChecks returns the context of the handler of call.
func withChecks(ctx context.Context, call *pb.MultiplexedCall) context.Context {
	return WithAcknowledged(WithTokenCheck(ctx, call.TokenCheck), call.Acknowledged)
}

func sendChecks(ctx context.Context, method string, request, response any, connection *grpc.ClientConn, invoke grpc.UnaryInvoker, options ...grpc.CallOption) (err error) {
	appendMetadata := func(key string, value Message) {
		encoded, marshalErr := value.MarshalVT()
		ctx, err = metadata.AppendToOutgoingContext(ctx, key, string(encoded)), cmp.Or(err, marshalErr)
	}
	if check := GetTokenCheck(ctx); check != nil {
		appendMetadata(tokenCheckMetadataKey, check)
	}
	if entries := listAcknowledged(ctx); entries != nil {
		appendMetadata(acknowledgedMetadataKey, &pb.MultiplexedCall{Acknowledged: entries})
	}
	if err != nil {
		return err
	}
	return invoke(ctx, method, request, response, connection, options...)
}

func receiveChecks(ctx context.Context, request any, _ *grpc.UnaryServerInfo, handler grpc.UnaryHandler) (_ any, err error) {
	call := &pb.MultiplexedCall{}
	for _, encoded := range metadata.ValueFromIncomingContext(ctx, acknowledgedMetadataKey) {
		err = cmp.Or(err, call.UnmarshalVT([]byte(encoded)))
	}
	for _, encoded := range metadata.ValueFromIncomingContext(ctx, tokenCheckMetadataKey) {
		call.TokenCheck = &pb.TokenCheck{}
		err = cmp.Or(err, call.TokenCheck.UnmarshalVT([]byte(encoded)))
	}
	if err != nil {
		return nil, err
	}
	return handler(withChecks(ctx, call), request)
}
