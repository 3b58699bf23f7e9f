package changelog

import (
	"context"
	"slices"
	"sync"

	"github.com/genswitch/genswitch/internal/base/pb"
)

// reachability holds the nodes that are being probed because a group found them silent. Followers
// exchange no messages, so without probes none would know whether it could lead the others.
type reachability struct {
	// hasFailed maps a NodeID to whether it has failed a probe.
	hasFailed sync.Map
	// salvagedLogs maps a NodeID to the *pb.RaftSalvagedLog with which its successor answered a probe.
	salvagedLogs sync.Map
}

func (r *reachability) countUnreachable(members []uint64) (count uint32) {
	for _, member := range members {
		if !r.isReachable(memberID(member).getNodeID()) {
			count++
		}
	}
	return count
}

func (r *reachability) isReachable(nodeID NodeID) bool {
	hasFailed, _ := r.hasFailed.Load(nodeID)
	return hasFailed != true
}

// ListUnreachableVoters returns the voters that this node has found silent, and that still fail its probes.
func (g *Group) ListUnreachableVoters() []NodeID {
	return slices.DeleteFunc(slices.Clone(g.GetStatus().Voters), g.host.reachability.isReachable)
}

// startProbing probes a node until it answers or shares no group with this one.
func (h *Host) startProbing(nodeID NodeID) {
	if _, isProbing := h.reachability.hasFailed.LoadOrStore(nodeID, false); isProbing {
		return
	}
	h.startGoroutine(func() {
		defer h.reachability.hasFailed.Delete(nodeID)
		for h.probeMember(h.context, nodeID) == nil && slices.Contains(h.listOtherVoterNodes(), nodeID) {
			h.messenger.reportFailure(nodeID) // The node may have another address.
			if h.reachability.hasFailed.Store(nodeID, true); !h.waitForTicks(electionTicks) {
				return
			}
		}
	})
}

// probeMember returns nil unless the node is running and answers within an election timeout.
func (h *Host) probeMember(ctx context.Context, nodeID NodeID) *pb.RaftProbeResponse {
	address, err := h.messenger.findAddress(nodeID)
	if err != nil {
		return nil
	}
	response, _ := h.probeNode(ctx, nodeID, address)
	if salvaged := response.GetSalvagedLog(); salvaged != nil {
		h.reachability.salvagedLogs.Store(nodeID, salvaged)
		return nil
	}
	return response
}

// listOtherVoterNodes must be called without any Group.mutex.
func (h *Host) listOtherVoterNodes() (nodes []NodeID) {
	for _, group := range h.GetGroups() {
		for _, nodeID := range group.GetStatus().Voters {
			if nodeID != h.config.NodeID && !slices.Contains(nodes, nodeID) {
				nodes = append(nodes, nodeID)
			}
		}
	}
	return nodes
}
