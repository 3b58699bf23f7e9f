package searcher

import (
	"context"

	"github.com/genswitch/genswitch/internal/balance"
	"github.com/genswitch/genswitch/internal/cluster/dispatch"
)

// ClientRequest is the part of an HTTP request that a search uses besides its query.
type ClientRequest struct {
	// Trace receives the rounds of the search.
	Trace dispatch.Trace
	// IsRepeated is that of dispatch.Read.
	IsRepeated bool
}

type clientRequestKey struct{}

// WithClientRequest returns a context whose searches belong to request. The searches that a router makes by itself have none.
func WithClientRequest(ctx context.Context, request *ClientRequest) context.Context {
	return context.WithValue(ctx, clientRequestKey{}, request)
}

// buildRead returns the read of one round of a search.
func buildRead[Answer any](ctx context.Context, roundName string, class *balance.Class, targets []dispatch.Target) dispatch.Read[Answer] {
	read := dispatch.Read[Answer]{Targets: targets, Class: class}
	if request, isSet := ctx.Value(clientRequestKey{}).(*ClientRequest); isSet {
		read.Trace, read.IsRepeated = request.Trace.AddRound(roundName), request.IsRepeated
	}
	return read
}
