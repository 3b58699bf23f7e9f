package changelog

import (
	"slices"
	"sync"
)

// reachability holds the nodes that are being probed because a group found them silent. Followers
// exchange no messages, so without probes none would know whether it could lead the others.
type reachability struct {
	// hasFailed maps a NodeID to whether it has failed a probe.
	hasFailed sync.Map
}

func (r *reachability) countUnreachable(members []uint64) (count uint32) {
	for _, member := range members {
		if hasFailed, _ := r.hasFailed.Load(memberID(member).getNodeID()); hasFailed == true {
			count++
		}
	}
	return count
}

// startProbing probes a node until it answers or shares no group with this one.
func (h *Host) startProbing(nodeID NodeID) {
	if _, isProbing := h.reachability.hasFailed.LoadOrStore(nodeID, false); isProbing {
		return
	}
	h.startGoroutine(func() {
		defer h.reachability.hasFailed.Delete(nodeID)
		for !h.isNodeReachable(nodeID) && slices.Contains(h.listOtherVoterNodes(), nodeID) {
			if h.reachability.hasFailed.Store(nodeID, true); !h.waitForTicks(electionTicks) {
				return
			}
		}
	})
}

// isNodeReachable takes up to an election timeout.
func (h *Host) isNodeReachable(nodeID NodeID) bool {
	address, err := h.messenger.findAddress(nodeID)
	if err == nil {
		_, err = h.probeNode(nodeID, address)
	}
	return err == nil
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
