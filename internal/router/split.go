package router

import (
	"context"
	"maps"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/genswitch/genswitch/api"
	"github.com/genswitch/genswitch/internal/base/apierror"
	"github.com/genswitch/genswitch/internal/base/keyspace"
	"github.com/genswitch/genswitch/internal/base/pb"
	"github.com/genswitch/genswitch/internal/cluster/clustermap"
)

// maxOrgPartitionCount limits one request, since partitions never merge.
const maxOrgPartitionCount = 1024

func (s *server) handleSplit(ctx context.Context, x *exchange) (response, error) {
	var body struct {
		Partitions int64 `json:"partitions"`
	}
	if err := decodeJSON(x.body, &body); err != nil {
		return response{}, err
	}
	if body.Partitions < 1 || body.Partitions > maxOrgPartitionCount {
		return response{}, newInvalidError("partitions is %d, expected 1 to %d", body.Partitions, maxOrgPartitionCount)
	}
	reply, err := callControl(ctx, s, pb.ControlClient.SplitOrg, &pb.SplitOrgRequest{Org: x.org, PartitionCount: uint32(body.Partitions)})
	return response{body: &api.OrgPartitions{Partitions: len(reply.GetPartitionIds()), PartitionIDs: reply.GetPartitionIds()}}, err
}

// learnedSplits holds the splits that a router has learned from their parents and that its cluster
// map lacks. So requests follow a split without the control group.
type learnedSplits struct {
	// mutex guards byParent, and serializes replacements of overlay.
	mutex    sync.Mutex
	byParent map[keyspace.PartitionID][]*pb.Split
	overlay  atomic.Pointer[mapOverlay]
}

// mapOverlay is a committed map, and the same map with the learned splits.
type mapOverlay struct{ committed, extended *clustermap.Map }

// getMap returns the newest cluster map with all learned splits, or nil before the first.
func (s *server) getMap() *clustermap.Map {
	committed, overlay := s.watcher.GetMap(), s.learned.overlay.Load()
	switch {
	case overlay == nil:
		return committed
	case overlay.committed == committed:
		return overlay.extended
	}
	s.learned.mutex.Lock()
	defer s.learned.mutex.Unlock()
	return s.rebuildOverlay()
}

// rebuildOverlay forgets the splits that the committed map has, and all that a recovery or restore may have undone. It requires learned.mutex.
func (s *server) rebuildOverlay() *clustermap.Map {
	committed := s.watcher.GetMap()
	if previous := s.learned.overlay.Load(); previous != nil && clustermap.MayUndoChanges(committed.Encoded, previous.committed.Encoded) {
		clear(s.learned.byParent)
	}
	encoded := committed.Encoded.CloneVT()
	// A child has a greater ID than its parent.
	for _, id := range slices.Sorted(maps.Keys(s.learned.byParent)) {
		if clustermap.ApplySplits(encoded, id, s.learned.byParent[id]) == 0 {
			delete(s.learned.byParent, id)
		}
	}
	extended, err := clustermap.Decode(encoded)
	if err != nil || len(s.learned.byParent) == 0 {
		s.learned.overlay.Store(nil)
		return committed
	}
	s.learned.overlay.Store(&mapOverlay{committed, extended})
	return extended
}

// learnSplits asks partitions for their splits, unless getMap already shows one of them with another
// range. It reports whether getMap then does.
func (s *server) learnSplits(ctx context.Context, partitions []*clustermap.Partition) bool {
	isOutdated := func(partition *clustermap.Partition) bool {
		known := s.getMap().GetGroup(partition.ID)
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
			splits, err := s.dispatcher.ListSplits(ctx, partition.ID)
			if err == nil && len(splits) > 0 && partition.Range.Contains(keyspace.DecodeKey(splits[len(splits)-1].ChildRange.First)) {
				s.addSplits(partition.ID, splits)
				// An unavailable partition must not delay the retry.
				cancel()
			}
		})
	}
	calls.Wait()
	return slices.ContainsFunc(partitions, isOutdated)
}

func (s *server) addSplits(parent keyspace.PartitionID, splits []*pb.Split) {
	s.learned.mutex.Lock()
	defer s.learned.mutex.Unlock()
	if s.learned.byParent == nil {
		s.learned.byParent = map[keyspace.PartitionID][]*pb.Split{}
	}
	if len(splits) > len(s.learned.byParent[parent]) {
		s.learned.byParent[parent] = splits
		s.rebuildOverlay()
	}
}

// followSplits runs attempt, which uses only partitions that overlap keys, again with a better map
// whenever one of them has split.
func followSplits[Result any](ctx context.Context, s *server, keys keyspace.Range, attempt func(*clustermap.Map) (Result, error)) (result Result, err error) {
	for {
		current, err := s.waitForMap(ctx)
		if err != nil {
			return result, err
		}
		if result, err = attempt(current); !apierror.HasCode(err, apierror.WrongRange) || !s.learnSplits(ctx, current.FindPartitions(keys)) {
			return result, err
		}
	}
}
