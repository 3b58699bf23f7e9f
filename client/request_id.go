package client

import (
	"context"
	"net/http"

	"github.com/genswitch/genswitch/api"
)

type requestIDKey struct{}

// WithRequestID returns a context whose calls send id as Genswitch-Request-Id, by which a router's log names a slow search.
// Calls that change a generation, the route or a drain keep IDs of their own, because the cluster applies those once for each ID.
func WithRequestID(ctx context.Context, id string) context.Context {
	return context.WithValue(ctx, requestIDKey{}, id)
}

func setRequestID(ctx context.Context, header http.Header) {
	if id, isSet := ctx.Value(requestIDKey{}).(string); isSet {
		header.Set(api.RequestIDHeader, id)
	}
}
