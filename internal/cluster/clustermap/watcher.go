package clustermap

import (
	"context"
	"log/slog"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/genswitch/genswitch/internal/base/ctxtime"
	"github.com/genswitch/genswitch/internal/base/pb"
	"github.com/genswitch/genswitch/internal/cluster/transport"
	"github.com/genswitch/genswitch/internal/cluster/version"
)

const (
	// pollWait is how long a node holds a poll when it has nothing newer.
	pollWait = 2 * time.Second
	// firstPollWait is shorter, since another seed may have a map already.
	firstPollWait = 250 * time.Millisecond
	// pollSlack is how much longer a node may take before the next one is asked.
	pollSlack                = time.Second
	retryDelay               = 50 * time.Millisecond
	clusterIDWarningInterval = 10 * time.Second
	// One in fallbackPollInterval polls goes to a node outside the control group, even without a failure.
	fallbackPollInterval = 16
	// historyLength is the number of earlier maps from which a node can send a delta.
	historyLength = 32
)

// Watcher holds the newest map that the process has seen. Every node serves its own copy, so a
// Watcher starts and keeps working without the control group.
type Watcher struct {
	// SupersedeMap is set by a router before Run. It is called with a map that a node has refused, because the cluster has
	// executed requests in another history. A node's map is never refused, since its replicas hold that map's history too.
	SupersedeMap func(ctx context.Context, lost *pb.ClusterMap)

	pool *transport.Pool
	// seedNames are the configured addresses, and seeds those with expandSeeds applied.
	seedNames       []string
	seeds           atomic.Pointer[[]string]
	failedPollCount atomic.Uint64
	// polledAddress is that of the last poll, or nil if it failed.
	polledAddress atomic.Pointer[string]
	lookupHost    LookupFunc
	logger        *slog.Logger

	// mutex serializes replacements of current and protects the fields after it.
	mutex   sync.Mutex
	current atomic.Pointer[Map]
	// changed is closed and replaced whenever current is.
	changed chan struct{}
	// history holds the maps before current, oldest first. They share their unchanged parts.
	history []earlierMap
	// overtaken is the next result of TakeOvertakenMaps.
	overtaken []*pb.ClusterMap
}

// earlierMap caches the delta to the current map, so that all callers share one computation.
type earlierMap struct {
	encoded *pb.ClusterMap
	delta   *pb.MapDelta
}

// NewWatcher returns a Watcher that Run feeds from the nodes at seeds and those in the map.
func NewWatcher(pool *transport.Pool, seeds []string, logger *slog.Logger) *Watcher {
	w := &Watcher{pool: pool, seedNames: seeds, lookupHost: pool.LookupHost, logger: logger, changed: make(chan struct{})}
	w.seeds.Store(&seeds)
	return w
}

// GetMap returns the newest map, or nil before the first.
func (w *Watcher) GetMap() *Map { return w.current.Load() }

// SubscribeToMap returns the result of GetMap, and a channel that is closed once there is a newer one.
func (w *Watcher) SubscribeToMap() (*Map, <-chan struct{}) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	return w.GetMap(), w.changed
}

// WaitForMap returns a map whose version is greater than afterVersion. With 0, it returns any.
func (w *Watcher) WaitForMap(ctx context.Context, afterVersion uint64) (*Map, error) {
	for {
		current, changed := w.SubscribeToMap()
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
// invalid, belongs to another cluster or has an unsupported cluster version. The first map binds the pool to its cluster.
func (w *Watcher) OfferMap(encoded *pb.ClusterMap) error {
	offered, err := w.GetMap().decodeNext(encoded)
	if err != nil {
		return err
	}
	if err := w.pool.BindCluster(encoded.ClusterId); err != nil {
		return err
	}
	w.mutex.Lock()
	defer w.mutex.Unlock()
	current := w.GetMap()
	if current != nil && offered.Version <= current.Version {
		return nil
	}
	if err := w.pool.RaiseClusterVersion(version.GetVersion(encoded.Configuration)); err != nil {
		return err
	}
	if current != nil {
		w.history = append(slices.Delete(w.history, 0, max(0, len(w.history)+1-historyLength)), earlierMap{encoded: current.Encoded})
		for i := range w.history {
			w.history[i].delta = nil
		}
		if w.isRouter() && MayUndoChanges(encoded, current.Encoded) && encoded.SupersededNonce != current.Encoded.Nonce {
			w.overtaken = append(w.overtaken, current.Encoded)
		}
	}
	w.current.Store(offered)
	close(w.changed)
	w.changed = make(chan struct{})
	return nil
}

// TakeOvertakenMaps returns the maps that a router has replaced since the last call by one from after a recovery or a restore of the disks.
func (w *Watcher) TakeOvertakenMaps() (overtaken []*pb.ClusterMap) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	overtaken, w.overtaken = w.overtaken, nil
	return overtaken
}

// ServeMap answers Node.WatchMap.
func (w *Watcher) ServeMap(ctx context.Context, request *pb.WatchMapRequest) *pb.WatchMapResponse {
	ctx, cancel := context.WithTimeout(ctx, time.Duration(request.WaitMilliseconds)*time.Millisecond)
	defer cancel()
	if _, err := w.WaitForMap(ctx, request.KnownVersion); err != nil {
		return &pb.WatchMapResponse{}
	}
	w.mutex.Lock()
	defer w.mutex.Unlock()
	current := w.GetMap().Encoded
	for i := range w.history {
		if known := &w.history[i]; known.encoded.Version == request.KnownVersion && known.encoded.Nonce == request.KnownNonce {
			if known.delta == nil {
				known.delta = ComputeDelta(known.encoded, current)
			}
			return &pb.WatchMapResponse{Delta: known.delta}
		}
	}
	return &pb.WatchMapResponse{Map: current}
}

// waitForClusterID returns once the pool is bound, by the credentials or by the map of `init`, or once ctx has ended.
func (w *Watcher) waitForClusterID(ctx context.Context) {
	// The first warning is delayed, since `init` usually follows the start.
	for warningTime := time.Now(); ctx.Err() == nil; ctxtime.TrySleep(ctx, retryDelay) {
		err := w.pool.BindFromCredentials()
		if err == nil {
			return
		}
		if time.Since(warningTime) >= clusterIDWarningInterval {
			w.logger.Warn("waiting for the cluster ID", "error", err)
			warningTime = time.Now()
		}
	}
}

// Run polls one node after another until ctx ends. It dials none before the process knows its cluster.
func (w *Watcher) Run(ctx context.Context) {
	w.waitForClusterID(ctx)
	var tasks sync.WaitGroup
	defer tasks.Wait()
	tasks.Go(func() { w.updateSeeds(ctx) })
	tasks.Go(func() { w.expandSeeds(ctx) })
	for round, failureCount := rand.IntN(1<<20), 0; ctx.Err() == nil; round++ {
		if address := w.chooseAddress(round, failureCount); address != "" && w.pollNode(ctx, address) {
			failureCount = 0
			w.polledAddress.Store(&address)
			continue
		}
		failureCount++
		w.polledAddress.Store(nil)
		w.failedPollCount.Add(1)
		ctxtime.TrySleep(ctx, retryDelay)
		_ = w.pool.BindFromCredentials() // Before the first map, the ID may be corrected. An unreadable file changes nothing.
	}
}

// chooseAddress asks control members, since they learn of a change first and few connections result.
// Other nodes and the seeds are asked too, in case the known members are all gone or out of date.
func (w *Watcher) chooseAddress(round, failureCount int) string {
	current, seeds := w.GetMap(), w.GetSeeds()
	isFallback := round%fallbackPollInterval == 0 || failureCount%3 == 2
	switch {
	case current == nil && len(seeds) == 0:
		return ""
	case current == nil:
		return seeds[round%len(seeds)]
	case !isFallback:
		return current.Control.Replicas[round%len(current.Control.Replicas)].Address
	case len(seeds) > 0 && rand.IntN(2) == 0:
		return seeds[rand.IntN(len(seeds))]
	default:
		return current.Nodes[rand.IntN(len(current.Nodes))].Address
	}
}

// FetchNewerMap is WaitForMap for a caller that knows of a newer map. It asks all control members at once, since Run
// may be waiting for a silent one.
func (w *Watcher) FetchNewerMap(ctx context.Context, known *Map) (*Map, error) {
	ctx, cancel := context.WithCancel(ctx)
	var polls sync.WaitGroup
	defer polls.Wait()
	defer cancel()
	for _, node := range known.Control.Replicas {
		polls.Go(func() { w.pollNode(ctx, node.Address) })
	}
	return w.WaitForMap(ctx, known.Version)
}

// pollNode reports whether the next poll may follow at once.
func (w *Watcher) pollNode(ctx context.Context, address string) bool {
	var known *pb.ClusterMap
	wait := firstPollWait
	if current := w.GetMap(); current != nil {
		known, wait = current.Encoded, pollWait
	}
	encoded, err := FetchMap(ctx, w.pool, address, known, wait)
	if err != nil || encoded == nil {
		return err == nil
	}
	if err := w.OfferMap(encoded); err != nil {
		w.logger.Warn("ignoring a cluster map", "address", address, "error", err)
		return false
	}
	return true
}

// FetchMap returns the map of the node at address, or nil if that node has none past known within
// wait. known may be nil.
func FetchMap(ctx context.Context, pool *transport.Pool, address string, known *pb.ClusterMap, wait time.Duration) (*pb.ClusterMap, error) {
	request := &pb.WatchMapRequest{KnownVersion: known.GetVersion(), KnownNonce: known.GetNonce(), WaitMilliseconds: uint32(wait.Milliseconds())}
	response, err := transport.Call(ctx, pool, transport.Target{Address: address}, wait+pollSlack, pb.NewNodeClient,
		func(ctx context.Context, client pb.NodeClient) (*pb.WatchMapResponse, error) {
			return client.WatchMap(ctx, request)
		})
	if response.GetDelta() != nil {
		return ApplyDelta(known, response.Delta)
	}
	return response.GetMap(), err
}
