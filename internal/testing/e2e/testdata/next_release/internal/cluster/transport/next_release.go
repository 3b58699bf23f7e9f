package transport

import (
	"context"
	"log/slog"
	"slices"
	"strings"
	"sync"

	"google.golang.org/grpc"

	"github.com/genswitch/genswitch/internal/cluster/version"
)

// At the next version, searches and writes use calls with this suffix, which this release does not serve.
const nextMethodSuffix = "Next"

var logNextCall = sync.OnceFunc(func() { slog.Info("completed a call of the next version") })

func (s *Server) RegisterService(description *grpc.ServiceDesc, service any) {
	extended := *description
	for _, method := range description.Methods {
		extended.Methods = append(slices.Clip(extended.Methods), grpc.MethodDesc{MethodName: method.MethodName + nextMethodSuffix, Handler: method.Handler})
	}
	s.RegisterServiceOfThisRelease(&extended, service)
}

func (c *multiplexedConnection) Invoke(ctx context.Context, method string, request, response any, options ...grpc.CallOption) error {
	isReplaced := strings.Contains(method, ".Query/") || strings.Contains(method, ".Data/")
	if !isReplaced || c.pool.binding.buildHandshake().Versions.Min < version.Current.GetRange().Max {
		return c.InvokeOfThisRelease(ctx, method, request, response, options...)
	}
	err := c.InvokeOfThisRelease(ctx, method+nextMethodSuffix, request, response, options...)
	if err == nil {
		logNextCall()
	}
	return err
}
