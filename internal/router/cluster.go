package router

import (
	"context"
	"fmt"

	"github.com/go-json-experiment/json/jsontext"

	"github.com/genswitch/genswitch/api"
	"github.com/genswitch/genswitch/internal/base/apierror"
	"github.com/genswitch/genswitch/internal/router/routing"
)

func (s *server) handleGetOpenAPI(context.Context, *exchange) (response, error) {
	return response{body: jsontext.Value(api.OpenAPIDescription)}, nil
}

func (s *server) handleGetCluster(ctx context.Context, _ *exchange) (response, error) {
	current, err := s.routing.WaitForMap(ctx)
	if err != nil {
		return response{}, err
	}
	return response{body: current.CollectStatus(ctx, s.pool, s.watcher.GetSeeds()...)}, nil
}

func (s *server) handleHealth(context.Context, *exchange) (response, error) {
	return response{body: map[string]string{"status": "ok"}}, nil
}

// handleReadiness needs only one available partition. Otherwise one lost partition would take every router
// out of its load balancer. It ignores the parameter "check", which the load balancers of 0.4.0 send.
func (s *server) handleReadiness(ctx context.Context, _ *exchange) (response, error) {
	current := s.watcher.GetMap()
	if current == nil {
		return response{}, s.authorizer.AddRefusalCause(routing.ErrNoClusterMap)
	}
	if current.Encoded.DeliveredConfiguration == nil {
		return response{}, apierror.New(apierror.Unavailable, "the partitions are not initialized yet")
	}
	if err := s.authorizer.CheckReadiness(ctx); err != nil {
		return response{}, err
	}
	return response{body: map[string]string{"status": "ready", "cluster_id": fmt.Sprintf("%016x", current.Encoded.ClusterId), "history_id": current.FormatHistoryID()}}, nil
}
