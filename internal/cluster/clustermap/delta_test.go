package clustermap

import (
	"log/slog"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/genswitch/genswitch/internal/base/pb"
	"github.com/genswitch/genswitch/internal/cluster/transport/transporttest"
)

func TestDeltaReproducesRandomChanges(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 0))
	base := &pb.ClusterMap{}
	for range 2000 {
		next := base.CloneVT()
		next.Version, next.Nonce = base.Version+1, random.Uint64()
		for range random.IntN(4) {
			index, count := random.IntN(len(next.Partitions)+1), len(next.Partitions)
			switch kind := random.IntN(7); {
			case kind < 2:
				next.Partitions = slices.Insert(next.Partitions, index, &pb.PartitionInfo{Id: random.Uint32()})
			case kind == 2 && index < count:
				next.Partitions = slices.Delete(next.Partitions, index, index+1)
			case kind == 3 && index < count:
				next.Partitions[index].Placement = &pb.Placement{Version: next.Version}
			case kind == 4:
				next.Nodes = append(next.Nodes, &pb.NodeInfo{Id: random.Uint64()})[random.IntN(2):]
			case kind == 5:
				next.RouteChange = []*pb.RouteChange{nil, {}, {Revision: next.Version}}[random.IntN(3)]
			default:
				next.RetiredNodeIds = append(next.RetiredNodeIds, 1)[:random.IntN(len(next.RetiredNodeIds)+2)]
			}
		}
		delta := &pb.MapDelta{}
		data, err := ComputeDelta(base, next).MarshalVT()
		if err != nil || delta.UnmarshalVT(data) != nil {
			t.Fatalf("version %d: the delta does not survive encoding: %v", next.Version, err)
		}
		if applied, err := ApplyDelta(base, delta); err != nil || !applied.EqualVT(next) {
			t.Fatalf("version %d: the delta gives %v (error %v), expected %v", next.Version, applied, err, next)
		}
		if len(delta.Values.GetPartitions()) > 3 {
			t.Fatalf("version %d: the delta holds %d partitions, expected only the changed ones", next.Version, len(delta.Values.Partitions))
		}
		base = next
	}
}

func TestNodeSendsDeltaOnlyFromMapThatItHad(t *testing.T) {
	watcher := NewWatcher(transporttest.NewNetwork(t).NewPool(), nil, slog.Default())
	for version := range uint64(historyLength + 2) {
		if err := watcher.OfferMap(buildTestMap(version+1, "a")); err != nil {
			t.Fatal(err)
		}
	}
	for _, known := range []struct {
		version, nonce uint64
		hasDelta       bool
	}{{0, 0, false}, {1, 0, false}, {2, 0, true}, {2, 7, false}, {historyLength + 1, 0, true}} {
		response := watcher.ServeMap(t.Context(), &pb.WatchMapRequest{KnownVersion: known.version, KnownNonce: known.nonce})
		if (response.Delta != nil) != known.hasDelta || (response.Map != nil) == known.hasDelta {
			t.Errorf("a caller with %+v receives %v", known, response)
		}
	}
	delta := watcher.ServeMap(t.Context(), &pb.WatchMapRequest{KnownVersion: 2}).Delta
	if _, err := ApplyDelta(buildTestMap(3, "a"), delta); err == nil {
		t.Error("a delta was applied to another base")
	}
}
