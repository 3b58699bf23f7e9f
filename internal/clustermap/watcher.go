package clustermap

import (
	"context"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"github.com/genswitch/genswitch/internal/pb"
	"github.com/genswitch/genswitch/internal/transport"
)

const (
	// pollWait is how long a node holds a poll when it has nothing newer.
	pollWait = time.Second
	// pollSlack is how much longer a node may take before the next one is asked.
	pollSlack  = time.Second
	retryDelay = 50 * time.Millisecond
)

// Watcher holds the newest map that the process has seen. Every node serves its own copy, so a
// Watcher starts and keeps working without the control group.
type Watcher struct {
	pool   *transport.Pool
	seeds  []string
	logger *slog.Logger

	// mutex serializes replacements of current and protects changed.
	mutex   sync.Mutex
	current atomic.Pointer[Map]
	// changed is closed and replaced whenever current is.
	changed chan struct{}
}

// NewWatcher returns a Watcher that Run feeds from the nodes at seeds and those in the map.
func NewWatcher(pool *transport.Pool, seeds []string, logger *slog.Logger) *Watcher {
	return &Watcher{pool: pool, seeds: seeds, logger: logger, changed: make(chan struct{})}
}

// GetMap returns the newest map, or nil before the first.
func (w *Watcher) GetMap() *Map { return w.current.Load() }

// WaitForMap returns a map whose version is greater than afterVersion. With 0, it returns any.
func (w *Watcher) WaitForMap(ctx context.Context, afterVersion uint64) (*Map, error) {
	for {
		w.mutex.Lock()
		current, changed := w.GetMap(), w.changed
		w.mutex.Unlock()
		if current != nil && current.Version > afterVersion {
			return current, nil
		}
		select {
		case <-changed:
		case <-ctx.Done():
			return nil, ctx.Err()
		}
	}
}

// OfferMap adopts a committed map if it is newer than the current one. It refuses a map that is
// invalid or belongs to another cluster.
func (w *Watcher) OfferMap(encoded *pb.ClusterMap) error {
	offered, err := Decode(encoded)
	if err != nil {
		return err
	}
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if current := w.GetMap(); current != nil {
		if current.Encoded.ClusterId != encoded.ClusterId {
			return fmt.Errorf("the map belongs to cluster %016x, expected %016x", encoded.ClusterId, current.Encoded.ClusterId)
		}
		if offered.Version <= current.Version {
			return nil
		}
	}
	w.current.Store(offered)
	close(w.changed)
	w.changed = make(chan struct{})
	return nil
}

// Run polls one node after another until ctx ends.
func (w *Watcher) Run(ctx context.Context) {
	for round := rand.IntN(1 << 20); ctx.Err() == nil; round++ {
		if address := w.chooseAddress(round); address != "" && w.pollNode(ctx, address) {
			continue
		}
		select {
		case <-time.After(retryDelay):
		case <-ctx.Done():
		}
	}
}

// chooseAddress asks control members most often, since they learn of a change first. Other nodes
// and the seeds are asked too, in case the known members are all gone.
func (w *Watcher) chooseAddress(round int) string {
	current := w.GetMap()
	switch {
	case current == nil && len(w.seeds) == 0:
		return ""
	case current == nil:
		return w.seeds[round%len(w.seeds)]
	case round%4 == 0 && len(w.seeds) > 0:
		return w.seeds[round/4%len(w.seeds)]
	case round%4 == 2:
		return current.Nodes[round/4%len(current.Nodes)].Address
	default:
		return current.Control.Replicas[round/2%len(current.Control.Replicas)].Address
	}
}

// pollNode reports whether the next poll may follow at once.
func (w *Watcher) pollNode(ctx context.Context, address string) bool {
	var knownVersion uint64
	var wait time.Duration
	if current := w.GetMap(); current != nil {
		knownVersion, wait = current.Version, pollWait
	}
	encoded, err := FetchMap(ctx, w.pool, address, knownVersion, wait)
	if err != nil || encoded == nil {
		return err == nil && wait > 0
	}
	if err := w.OfferMap(encoded); err != nil {
		w.logger.Warn("ignoring a cluster map", "address", address, "error", err)
		return false
	}
	return true
}

// FetchMap returns the map of the node at address, or nil if that node has none past knownVersion
// within wait.
func FetchMap(ctx context.Context, pool *transport.Pool, address string, knownVersion uint64, wait time.Duration) (*pb.ClusterMap, error) {
	response, err := transport.Call(ctx, pool, address, wait+pollSlack, pb.NewNodeClient,
		func(ctx context.Context, client pb.NodeClient) (*pb.WatchMapResponse, error) {
			return client.WatchMap(ctx, &pb.WatchMapRequest{KnownVersion: knownVersion, WaitMilliseconds: uint32(wait.Milliseconds())})
		})
	return response.GetMap(), err
}
