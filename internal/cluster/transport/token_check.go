package transport

import (
	"context"

	"google.golang.org/grpc"
	"google.golang.org/grpc/metadata"

	"github.com/genswitch/genswitch/internal/base/pb"
)

// tokenCheckMetadataKey replaces pb.MultiplexedCall.TokenCheck in a plain gRPC call.
const tokenCheckMetadataKey = "token-check-bin"

type tokenCheckKey struct{}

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

func sendTokenCheck(ctx context.Context, method string, request, response any, connection *grpc.ClientConn, invoke grpc.UnaryInvoker, options ...grpc.CallOption) error {
	if check := GetTokenCheck(ctx); check != nil {
		encoded, err := check.MarshalVT()
		if err != nil {
			return err
		}
		ctx = metadata.AppendToOutgoingContext(ctx, tokenCheckMetadataKey, string(encoded))
	}
	return invoke(ctx, method, request, response, connection, options...)
}

func receiveTokenCheck(ctx context.Context, request any, _ *grpc.UnaryServerInfo, handler grpc.UnaryHandler) (any, error) {
	for _, encoded := range metadata.ValueFromIncomingContext(ctx, tokenCheckMetadataKey) {
		check := &pb.TokenCheck{}
		if err := check.UnmarshalVT([]byte(encoded)); err != nil {
			return nil, err
		}
		ctx = WithTokenCheck(ctx, check)
	}
	return handler(ctx, request)
}
