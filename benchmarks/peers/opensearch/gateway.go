package opensearch

import (
	"context"
	"encoding/json"
	"errors"
	"log/slog"
	"net"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/genswitch/genswitch/client"
	"github.com/genswitch/genswitch/internal/engine/analysis"
)

const (
	initialIndexName  = "g1"
	maxLoggedFailures = 3
)

// Gateway serves the part of genswitch's API that the benchmarks use, on loopback and without
// authentication. It runs in the calling process, so on the load generator's cores.
type Gateway struct {
	// URL takes the place of a router's.
	URL string

	ctx          context.Context // ends builds
	config       IndexConfig
	rest         *restClient
	server       *http.Server
	logger       *slog.Logger
	state        *applicationState
	failureCount atomic.Int64

	// writeBarrier guards writtenIndexes, and is held for reading by each write in flight.
	writeBarrier   sync.RWMutex
	writtenIndexes []string

	mutex       sync.Mutex
	generations []*generation // only appended to
	route       client.Route
}

// StartGateway deletes the cluster's indexes, creates the initial one and serves until Close.
func StartGateway(ctx context.Context, cluster *Cluster, config IndexConfig, logger *slog.Logger) (*Gateway, error) {
	g := &Gateway{ctx: ctx, config: config, rest: cluster.rest, logger: logger, state: newApplicationState(), writtenIndexes: []string{initialIndexName}}
	if err := g.rest.call(ctx, http.MethodDelete, "/_all", nil, nil); err != nil {
		return nil, err
	}
	if err := g.createIndex(ctx, initialIndexName, true); err != nil {
		return nil, err
	}
	close(g.addGeneration(initialIndexName, json.RawMessage(analysis.InitialSchemeJSON)).built)
	if _, err := g.switchRoute(ctx, initialIndexName); err != nil {
		return nil, err
	}
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		return nil, err
	}
	g.URL, g.server = "http://"+listener.Addr().String(), &http.Server{Handler: g.buildHandler()}
	go func() { _ = g.server.Serve(listener) }() // Clients report a failure.
	return g, nil
}

// Close stops serving.
func (g *Gateway) Close() error { return g.server.Close() }

// handlerFunc returns the body of a response.
type handlerFunc func(*http.Request) (any, error)

func (g *Gateway) buildHandler() http.Handler {
	const document, member = " /v1/orgs/{org}/documents/{id}", " /v1/orgs/{org}/groups/{group}/members/{principal}"
	mux := http.NewServeMux()
	for pattern, handler := range map[string]handlerFunc{
		"POST /v1/orgs/{org}/search": g.handleSearch,
		"POST /v1/bulk":              g.handleBulk,
		"GET" + document:             g.handleGetDocument,
		"PUT" + document:             g.newWriteHandler(client.OpPut),
		"DELETE" + document:          g.newWriteHandler(client.OpDelete),
		"PUT" + document + "/acl":    g.newWriteHandler(client.OpSetACL),
		"PUT" + member:               g.newWriteHandler(client.OpAddMember),
		"DELETE" + member:            g.newWriteHandler(client.OpRemoveMember),
		"GET /v1/cluster":            g.handleGetCluster,
		"GET /v1/generations":        g.handleListGenerations,
		"POST /v1/generations":       g.handleCreateGeneration,
		"GET /v1/generations/{name}": g.handleGetGeneration,

		"GET /v1/route":                       func(*http.Request) (any, error) { return g.getRoute(), nil },
		"POST /v1/generations/{name}/cutover": func(r *http.Request) (any, error) { return g.switchRoute(r.Context(), r.PathValue("name")) },
		"POST /v1/rollback":                   func(r *http.Request) (any, error) { return g.switchRoute(r.Context(), g.getRoute().Previous) },
	} {
		mux.HandleFunc(pattern, func(w http.ResponseWriter, request *http.Request) {
			body, err := handler(request)
			if err != nil {
				failure := g.reportFailure(err)
				w.WriteHeader(failure.Status)
				body = failure
			}
			_ = json.NewEncoder(w).Encode(body) // The client reports a failure.
		})
	}
	return mux
}

// reportFailure converts err for the client, and logs the first few that a benchmark does not expect.
func (g *Gateway) reportFailure(err error) *client.Error {
	failure, isTyped := errors.AsType[*client.Error](err)
	if !isTyped {
		failure = &client.Error{Status: http.StatusServiceUnavailable, Code: client.CodeUnavailable, Detail: err.Error()}
	}
	isExpected := failure.Code == client.CodeNotFound || failure.Code == client.CodeOverloaded || errors.Is(err, context.Canceled)
	if !isExpected && g.failureCount.Add(1) <= maxLoggedFailures {
		g.logger.Warn("request failed", "error", err)
	}
	return failure
}

// handleGetCluster describes each shard as a partition.
func (g *Gateway) handleGetCluster(request *http.Request) (any, error) {
	var health struct{ Status string }
	err := g.rest.call(request.Context(), http.MethodGet, "/_cluster/health", nil, &health)
	shard := client.Partition{Replicas: slices.Repeat([]client.Replica{{Healthy: health.Status == "green"}}, g.config.CopyCount)}
	return client.Cluster{Nodes: make([]client.Node, len(g.rest.urls)), Partitions: slices.Repeat([]client.Partition{shard}, g.config.ShardCount)}, err
}
