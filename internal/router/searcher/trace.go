package searcher

import (
	"context"

	"github.com/genswitch/genswitch/internal/cluster/dispatch"
)

type traceKey struct{}

// WithTrace returns a context whose searches record their rounds in trace.
func WithTrace(ctx context.Context, trace *dispatch.Trace) context.Context {
	return context.WithValue(ctx, traceKey{}, trace)
}

// getTrace returns nil for the searches that a router makes by itself.
func getTrace(ctx context.Context) *dispatch.Trace {
	trace, _ := ctx.Value(traceKey{}).(*dispatch.Trace)
	return trace
}
