package changelog

import (
	"errors"
	"io"
	"syscall"

	"go.etcd.io/raft/v3"
)

// When a process ends, its kernel closes and refuses connections. Its followers then need not wait
// for an election timeout. A mistake is harmless: pre-vote deposes a leader only if a majority has
// forgotten it, and its next heartbeat undoes that.

func isClosedByPeer(err error) bool {
	return errors.Is(err, io.EOF) || errors.Is(err, syscall.ECONNRESET) || errors.Is(err, syscall.ECONNREFUSED)
}

// forgetLeadersOn starts elections in the groups that the node leads.
func (h *Host) forgetLeadersOn(nodeID NodeID) {
	for _, group := range *h.groups.Load() {
		group.update(func() {
			if group.role == raft.StateFollower && group.leader.GetNodeID() == nodeID {
				group.leadership.forgetLeader()
			}
		})
	}
}
