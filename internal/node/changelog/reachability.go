package changelog

import (
	"context"
	"slices"
	"sync"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/genswitch/genswitch/internal/base/pb"
	"github.com/genswitch/genswitch/internal/node/changelog/raftgroup"
)

// reachability holds the nodes that are being probed because a group found them silent. Followers
// exchange no messages, so without probes none would know whether it could lead the others.
type reachability struct {
	// results maps a NodeID to the probeResult of its last probe.
	results sync.Map
	// salvagedLogs maps a NodeID to the *pb.RaftSalvagedLog with which its successor answered a probe.
	salvagedLogs sync.Map
}

type probeResult int

const (
	probePending probeResult = iota
	probeFailed
	// probeOneWay means that the node answers, but that its own probes of this node fail.
	probeOneWay
)

func (r *reachability) hasFailedProbe(nodeID NodeID) bool {
	result, _ := r.results.Load(nodeID)
	return result == probeFailed
}

func (r *reachability) countUnreachable(members []uint64) (count uint32) {
	for _, member := range members {
		if !r.isReachable(memberID(member).GetNodeID()) {
			count++
		}
	}
	return count
}

func (r *reachability) isReachable(nodeID NodeID) bool {
	result, isProbed := r.results.Load(nodeID)
	return !isProbed || result == probePending
}

// ListUnreachableVoters returns the voters that this node has found silent, and that still fail its probes.
func (g *Group) ListUnreachableVoters() []NodeID {
	return slices.DeleteFunc(slices.Clone(g.GetStatus().Voters), g.host.reachability.isReachable)
}

// startProbing probes a node until both directions work, or it shares no group with this one.
func (h *Host) startProbing(nodeID NodeID) {
	if _, isProbing := h.reachability.results.LoadOrStore(nodeID, probePending); isProbing {
		return
	}
	h.startGoroutine(func() {
		defer h.reachability.results.Delete(nodeID)
		for {
			response, result := h.probeMember(h.context, nodeID), probeOneWay
			if response != nil && !response.IsSenderUnreachable || !slices.Contains(h.listOtherVoterNodes(), nodeID) {
				return
			}
			if response == nil {
				result = probeFailed
				h.messenger.reportFailure(nodeID) // The node may have another address.
			}
			if h.reachability.results.Store(nodeID, result); !h.waitForTicks(electionTicks) {
				return
			}
		}
	})
}

// reportUnreachableLeader runs at every tick. A follower that hears its leader but cannot answer it never campaigns. It only sends
// the request for pre-votes, which shows the other voters that it can reach them, so that the leader yields to one.
func (g *Group) reportUnreachableLeader() {
	voters := g.state.Membership.GetVoters()
	if g.tick%electionTicks != 0 || !slices.Contains(voters, uint64(g.memberID)) || !g.host.reachability.hasFailedProbe(g.leader.GetNodeID()) {
		return
	}
	for _, voter := range raftgroup.SubtractMembers(voters, uint64(g.memberID), uint64(g.leader)) {
		g.deliverMessage(convertToRaftMessage(g.memberID, memberID(voter), &pb.RaftProtocolMessage{Type: int32(raftpb.MsgPreVote), Term: g.state.Term + 1}))
	}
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
