// Package routing provides the cluster map by which a router addresses partitions, and repeats the requests that meet a split.
package routing

import (
	"context"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/genswitch/genswitch/internal/base/apierror"
	"github.com/genswitch/genswitch/internal/base/keyspace"
	"github.com/genswitch/genswitch/internal/base/pb"
	"github.com/genswitch/genswitch/internal/cluster/clustermap"
)

// Config configures NewTable.
type Config struct {
	Watcher *clustermap.Watcher
	// ListSplits asks a partition for its splits.
	ListSplits func(context.Context, keyspace.PartitionID) ([]*pb.Split, error)
	// AddRefusalCause adds to an error why the nodes refuse this router, if they do.
	AddRefusalCause func(error) error
}

// Table extends the committed cluster map with the splits that a router has learned from their parents.
// So requests follow a split without the control group.
type Table struct {
	config Config
	// mutex guards byParent, and serializes replacements of overlay.
	mutex    sync.Mutex
	byParent map[keyspace.PartitionID][]*pb.Split
	overlay  atomic.Pointer[mapOverlay]
}

// NewTable returns a table without learned splits.
func NewTable(config Config) *Table {
	return &Table{config: config, byParent: map[keyspace.PartitionID][]*pb.Split{}}
}

// mapOverlay is a committed map, and the same map with the learned splits.
type mapOverlay struct{ committed, extended *clustermap.Map }

// GetMap returns the newest cluster map with all learned splits, or nil before the first.
func (t *Table) GetMap() *clustermap.Map {
	committed, overlay := t.config.Watcher.GetMap(), t.overlay.Load()
	switch {
	case overlay == nil:
		return committed
	case overlay.committed == committed:
		return overlay.extended
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.rebuildOverlay()
}

// rebuildOverlay forgets the splits that the committed map has, and all that a recovery or restore may have undone. It requires t.mutex.
func (t *Table) rebuildOverlay() *clustermap.Map {
	committed := t.config.Watcher.GetMap()
	if previous := t.overlay.Load(); previous != nil && clustermap.MayUndoChanges(committed.Encoded, previous.committed.Encoded) {
		clear(t.byParent)
	}
	encoded := committed.Encoded.CloneVT()
	// A child has a greater ID than its parent.
	for _, id := range slices.Sorted(maps.Keys(t.byParent)) {
		if clustermap.ApplySplits(encoded, id, t.byParent[id]) == 0 {
			delete(t.byParent, id)
		}
	}
	extended, err := clustermap.Decode(encoded)
	if err != nil || len(t.byParent) == 0 {
		t.overlay.Store(nil)
		return committed
	}
	t.overlay.Store(&mapOverlay{committed, extended})
	return extended
}

// LearnSplits asks partitions for their splits, unless GetMap already shows one of them with another
// range. It reports whether GetMap then does.
func (t *Table) LearnSplits(ctx context.Context, partitions []*clustermap.Partition) bool {
	isOutdated := func(partition *clustermap.Partition) bool {
		known := t.GetMap().GetGroup(partition.ID)
		return known == nil || known.Range != partition.Range
	}
	if slices.ContainsFunc(partitions, isOutdated) {
		return true
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var calls sync.WaitGroup
	for _, partition := range partitions {
		calls.Go(func() {
			splits, err := t.config.ListSplits(ctx, partition.ID)
			if err == nil && len(splits) > 0 && partition.Range.Contains(keyspace.DecodeKey(splits[len(splits)-1].ChildRange.First)) {
				t.AddSplits(partition.ID, splits)
				// An unavailable partition must not delay the retry.
				cancel()
			}
		})
	}
	calls.Wait()
	return slices.ContainsFunc(partitions, isOutdated)
}

// AddSplits records all splits of parent, unless as many are known.
func (t *Table) AddSplits(parent keyspace.PartitionID, splits []*pb.Split) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if len(splits) > len(t.byParent[parent]) {
		t.byParent[parent] = splits
		t.rebuildOverlay()
	}
}

// FollowSplits runs attempt, which uses only partitions that overlap keys, again with a better map
// whenever one of them has split.
func FollowSplits[Result any](ctx context.Context, t *Table, keys keyspace.Range, attempt func(*clustermap.Map) (Result, error)) (result Result, err error) {
	for {
		current, err := t.WaitForMap(ctx)
		if err != nil {
			return result, err
		}
		if result, err = attempt(current); !apierror.HasCode(err, apierror.WrongRange) || !t.LearnSplits(ctx, current.FindPartitions(keys)) {
			return result, err
		}
	}
}

// WaitForMap returns the cluster map. It waits a moment if the router has only just started.
func (t *Table) WaitForMap(ctx context.Context) (*clustermap.Map, error) {
	if current := t.GetMap(); current != nil {
		return current, nil
	}
	ctx, cancel := context.WithTimeout(ctx, time.Second)
	defer cancel()
	current, err := t.config.Watcher.WaitForMap(ctx, 0)
	if err != nil {
		return nil, t.config.AddRefusalCause(ErrNoClusterMap)
	}
	return current, nil
}

// ErrNoClusterMap is the error of a router that has not received a map.
var ErrNoClusterMap = apierror.New(apierror.Unavailable, "no cluster map is known: the cluster is not initialized, or no node is reachable")
