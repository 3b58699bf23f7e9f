package opensearch

import (
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"slices"
	"sync/atomic"
	"time"

	"github.com/genswitch/genswitch/client"
)

// generation is an index and the outcome of its build.
type generation struct {
	client.Generation
	// built is closed once the index can serve or err is set.
	built chan struct{}
	err   error
	// isAnnounced is set once a client has been told that the index is built.
	isAnnounced atomic.Bool
}

func (g *Gateway) addGeneration(name string, scheme json.RawMessage) *generation {
	added := &generation{Generation: client.Generation{Name: name, Scheme: scheme}, built: make(chan struct{})}
	added.Progress.BytesTotal = g.state.countTextBytes()
	g.mutex.Lock()
	defer g.mutex.Unlock()
	g.generations = append(g.generations, added)
	return added
}

func (g *Gateway) listGenerations() []*generation {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	return g.generations
}

func (g *Gateway) getRoute() client.Route {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	return g.route
}

// describeGeneration refreshes an index that is built, so that its lag really is zero.
func (g *Gateway) describeGeneration(ctx context.Context, index *generation) (client.Generation, error) {
	description := index.Generation
	select {
	case <-index.built:
	default:
		description.State = client.StateBuilding
		return description, nil
	}
	if index.err != nil {
		return description, &client.Error{Status: http.StatusBadRequest, Code: client.CodeInvalidRequest, Detail: index.err.Error()}
	}
	description.State = client.StateReady
	if index.Name == g.getRoute().Active {
		description.State = client.StateActive
	}
	if !index.isAnnounced.Swap(true) {
		return description, nil // The build has just refreshed it, and the rebuild clock is running.
	}
	return description, g.refreshIndex(ctx, index.Name)
}

func (g *Gateway) handleListGenerations(request *http.Request) (any, error) {
	var descriptions []client.Generation
	for _, index := range g.listGenerations() {
		description, err := g.describeGeneration(request.Context(), index)
		if err != nil {
			return nil, err
		}
		descriptions = append(descriptions, description)
	}
	return object{"generations": descriptions}, nil
}

func (g *Gateway) handleGetGeneration(request *http.Request) (any, error) {
	name, generations := request.PathValue("name"), g.listGenerations()
	position := slices.IndexFunc(generations, func(index *generation) bool { return index.Name == name })
	if position < 0 {
		return nil, &client.Error{Status: http.StatusNotFound, Code: client.CodeNotFound, Detail: "no generation " + name}
	}
	return g.describeGeneration(request.Context(), generations[position])
}

// handleCreateGeneration always uses the counterpart of the benchmark scheme.
func (g *Gateway) handleCreateGeneration(request *http.Request) (any, error) {
	var create client.CreateGenerationRequest
	if err := json.NewDecoder(request.Body).Decode(&create); err != nil {
		return nil, err
	}
	index := g.addGeneration(create.Name, create.Scheme)
	go func() {
		defer close(index.built)
		index.err = g.buildIndex(g.ctx, create.Name)
	}()
	return g.describeGeneration(request.Context(), index)
}

func (g *Gateway) buildIndex(ctx context.Context, name string) error {
	start := time.Now()
	if err := g.createIndex(ctx, name, false); err != nil {
		return err
	}
	// Every write either is in the source when the reindex starts, or goes to both indexes.
	g.writeBarrier.Lock()
	g.writtenIndexes = append(g.writtenIndexes, name)
	g.writeBarrier.Unlock()
	if err := g.copyDocuments(ctx, g.getRoute().Active, name); err != nil {
		return err
	}
	reindexDuration := time.Since(start)
	if err := g.prepareForServing(ctx, name); err != nil {
		return err
	}
	g.logger.Info("built", "index", name, "reindex", reindexDuration, "flush_and_recovery", time.Since(start)-reindexDuration)
	return nil
}

// switchRoute must not run concurrently with itself.
func (g *Gateway) switchRoute(ctx context.Context, name string) (client.Route, error) {
	route := g.getRoute()
	if err := g.moveAlias(ctx, route.Active, name); err != nil {
		return route, fmt.Errorf("switch to %s: %w", name, err)
	}
	g.mutex.Lock()
	defer g.mutex.Unlock()
	g.route = client.Route{Active: name, Previous: route.Active, Epoch: route.Epoch + 1}
	return g.route, nil
}
