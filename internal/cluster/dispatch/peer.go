package dispatch

import (
	"context"
	"math"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/genswitch/genswitch/internal/base/pb"
	"github.com/genswitch/genswitch/internal/cluster/clustermap"
)

const (
	probeInterval = 200 * time.Millisecond
	// suspectedLoad ranks a suspected node behind any other.
	suspectedLoad = 1 << 40
	// unreadyLoad ranks a node that has failed a probe behind the other suspected ones. Under load, a
	// healthy node is often suspected for one probeInterval, because a hedge overtook it.
	unreadyLoad = 1 << 44
	// loadReportLifetime is the time over which a reported load fades to 0, so that a node that was
	// avoided is tried again.
	loadReportLifetime = 500 * time.Millisecond
	// loadNoise is the range of a random addend that keeps routers from all choosing the same node.
	loadNoise = 0.9
)

// peer is what a Dispatcher knows of one node.
type peer struct {
	runningCount atomic.Int64
	// suspected is true from a failure until the node answers a probe.
	suspected atomic.Bool
	// isChecked is true while checkNode waits for the node.
	isChecked atomic.Bool
	// isUnready means that a suspected node has not answered a probe, or is recovering.
	isUnready atomic.Bool
	// reportedLoad holds the bits of the last reported load, and reportTime its arrival since processStartTime.
	reportedLoad atomic.Uint32
	reportTime   atomic.Int64
	// pagingUntil is when the last report of paging expires, since processStartTime.
	pagingUntil atomic.Int64
	// stalePartitions has the IDs of the partitions that markStale has marked.
	stalePartitions sync.Map
}

var processStartTime = time.Now()

func (p *peer) recordReport(report *pb.NodeReport) {
	if report.GetIsPaging() {
		p.pagingUntil.Store(int64(time.Since(processStartTime) + pagingReportLifetime))
	}
	if load := report.GetLoad(); load > 0 {
		p.reportedLoad.Store(math.Float32bits(load))
		p.reportTime.Store(int64(time.Since(processStartTime)))
	}
}

// estimateLoad adds this Dispatcher's calls to the node's report. With many routers, each has too
// few calls running to tell a busy node.
func (p *peer) estimateLoad() float64 {
	load := float64(p.runningCount.Load())
	if reported := math.Float32frombits(p.reportedLoad.Load()); reported > 0 {
		age := time.Since(processStartTime) - time.Duration(p.reportTime.Load())
		load += float64(reported) * max(0, 1-float64(age)/float64(loadReportLifetime))
	}
	if p.isUnready.Load() {
		load += unreadyLoad
	} else if p.suspected.Load() {
		load += suspectedLoad
	}
	return load
}

func (d *Dispatcher) getPeer(id clustermap.NodeID) *peer {
	known, found := d.peers.Load(id)
	if !found {
		known, _ = d.peers.LoadOrStore(id, &peer{})
	}
	return known.(*peer)
}

// suspectNode makes node the last choice until it answers a probe and has recovered, so that no client
// request pays for finding out whether it is back.
func (d *Dispatcher) suspectNode(node clustermap.Node) {
	peer := d.getPeer(node.ID)
	if peer.suspected.Swap(true) {
		return
	}
	go func() {
		defer peer.suspected.Store(false)
		defer peer.isUnready.Store(false)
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
			response, err := clustermap.DescribeNode(d.ctx, d.pool, current.GetTarget(), &pb.DescribeNodeRequest{})
			if err == nil && clustermap.NodeID(response.Node.GetId()) == node.ID && !response.IsRecovering {
				return
			}
			peer.isUnready.Store(true)
		}
	}()
}

// checkNode tells a node that is computing a long answer from one that has stopped, and suspects only the latter.
func (d *Dispatcher) checkNode(node clustermap.Node) {
	peer := d.getPeer(node.ID)
	if peer.suspected.Load() || peer.isChecked.Swap(true) {
		return
	}
	go func() {
		defer peer.isChecked.Store(false)
		ctx, cancel := context.WithTimeout(d.ctx, probeInterval)
		defer cancel()
		if _, err := clustermap.DescribeNode(ctx, d.pool, node.GetTarget(), &pb.DescribeNodeRequest{}); err != nil {
			d.suspectNode(node)
		}
	}()
}

// chooseNode returns the least loaded of replicas that is in neither list.
func (d *Dispatcher) chooseNode(replicas, running, failed []clustermap.Node) (best clustermap.Node, found bool) {
	bestLoad := math.Inf(1)
	for _, node := range replicas {
		if slices.Contains(running, node) || slices.Contains(failed, node) {
			continue
		}
		if load := d.getPeer(node.ID).estimateLoad() + loadNoise*rand.Float64(); load < bestLoad {
			best, bestLoad, found = node, load, true
		}
	}
	return best, found
}

func removeNode(nodes []clustermap.Node, node clustermap.Node) []clustermap.Node {
	return slices.DeleteFunc(nodes, func(other clustermap.Node) bool { return other == node })
}
