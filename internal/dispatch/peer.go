package dispatch

import (
	"math"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"time"

	"github.com/genswitch/genswitch/internal/clustermap"
	"github.com/genswitch/genswitch/internal/pb"
)

const (
	probeInterval = 200 * time.Millisecond
	// suspectedLoad ranks a suspected node behind any other.
	suspectedLoad = 1 << 40
)

// peer is what a Dispatcher knows of one node.
type peer struct {
	runningCount atomic.Int64
	// suspected is true from a failure until the node answers a probe.
	suspected atomic.Bool
}

func (d *Dispatcher) getPeer(id clustermap.NodeID) *peer {
	known, found := d.peers.Load(id)
	if !found {
		known, _ = d.peers.LoadOrStore(id, &peer{})
	}
	return known.(*peer)
}

// suspectNode makes node the last choice until it answers a probe, so that no client request pays
// for finding out whether it is back.
func (d *Dispatcher) suspectNode(node clustermap.Node) {
	peer := d.getPeer(node.ID)
	if peer.suspected.Swap(true) {
		return
	}
	go func() {
		defer peer.suspected.Store(false)
		for {
			select {
			case <-time.After(probeInterval):
			case <-d.ctx.Done():
				return
			}
			current, isMember := d.getMap().FindNode(node.ID)
			if !isMember {
				return
			}
			response, err := clustermap.DescribeNode(d.ctx, d.pool, current.Address, &pb.DescribeNodeRequest{})
			if err == nil && clustermap.NodeID(response.Node.GetId()) == node.ID {
				return
			}
		}
	}()
}

// chooseNode returns the least loaded of replicas that is in neither list. Ties are broken at random.
func (d *Dispatcher) chooseNode(replicas, running, failed []clustermap.Node) (best clustermap.Node, found bool) {
	bestLoad := int64(math.MaxInt64)
	offset := rand.IntN(len(replicas))
	for i := range replicas {
		node := replicas[(offset+i)%len(replicas)]
		if slices.Contains(running, node) || slices.Contains(failed, node) {
			continue
		}
		peer := d.getPeer(node.ID)
		load := peer.runningCount.Load()
		if peer.suspected.Load() {
			load += suspectedLoad
		}
		if load < bestLoad {
			best, bestLoad, found = node, load, true
		}
	}
	return best, found
}

func removeNode(nodes []clustermap.Node, node clustermap.Node) []clustermap.Node {
	return slices.DeleteFunc(nodes, func(other clustermap.Node) bool { return other == node })
}
