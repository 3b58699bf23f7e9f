package changelog

import (
	"github.com/genswitch/genswitch/internal/base/pb"
)

// A replica that has missed a split can hold the last copy of the child's state, which the parent's next snapshot would
// destroy. A recovery therefore detaches it. To its group, it is then removed. Alone, it applies the rest of its log, and
// the entries that create the lost children again. Then the recovery deletes it. So it does with the replicas of a discarded history.

// IsDetached reports whether the replica takes AppendDetachedEntry instead of proposals.
func (g *Group) IsDetached() bool {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	return g.isDetached()
}

// detachReplica does nothing if the state has been replaced already.
func (r *replicaRecovery) detachReplica(recoveryNumber uint64) {
	g := r.group
	if g.isEmpty() && g.state.HasConflict {
		g.removeReplica()
	}
	if g.isDetached() || g.isEmpty() || g.isRestoring() || g.isLeader() {
		return
	}
	g.logger.Warn("detaching the replica from its group, by the operator's command", "last_index", g.state.LastIndex)
	g.state.DetachingRecoveryNumber, g.isRemoved = recoveryNumber, true
	clear(g.peers)
	g.freshness.startProof(0) // It sends no query, so the replica never votes or answers again.
}

// commitDetachedLog waits until the detachment and the entries are durable. A redacted state continues with the next
// entry, so it gets an empty one, as it would from a new leader.
func (r *replicaRecovery) commitDetachedLog() {
	g := r.group
	if g.redaction.needsSnapshot(g.state.LastIndex) {
		g.appendWithoutLeader([]*pb.RaftEntry{{Term: g.state.Term, Index: g.state.LastIndex + 1}})
	} else if len(g.pendingWrites) == 0 {
		g.commitThrough(g.state.LastIndex)
	}
}

// AppendDetachedEntry returns before the entry is applied.
func (g *Group) AppendDetachedEntry(data []byte) {
	g.update(func() {
		if g.isDetached() {
			g.appendWithoutLeader([]*pb.RaftEntry{{Term: g.state.Term, Index: g.state.LastIndex + 1, Data: data}})
		}
	})
}

func (r *replicaRecovery) removeDetachedReplica() {
	g := r.group
	if g.isDetached() && g.appliedIndex == g.state.LastIndex {
		g.removeReplica()
	}
}
