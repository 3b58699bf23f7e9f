package changelog

import (
	"go.etcd.io/raft/v3/raftpb"

	"github.com/genswitch/genswitch/internal/base/pb"
)

// A replica that has missed a split can hold the last copy of the child's state, which the parent's next snapshot would
// destroy. A recovery therefore detaches it. To its group, it is then removed. Alone, it applies the rest of its log, and
// the entries that create the lost children again. Then the recovery deletes it.

func (g *Group) isDetached() bool { return g.state.DetachingRecoveryNumber != 0 }

// IsDetached reports whether the replica takes AppendDetachedEntry instead of proposals.
func (g *Group) IsDetached() bool {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	return g.isDetached()
}

// detachReplica does nothing if the state has been replaced already.
func (g *Group) detachReplica(recoveryNumber uint64) {
	if g.isDetached() || g.isEmpty() || g.isRestoring() || g.isLeader() {
		return
	}
	g.logger.Warn("detaching the replica, which alone has the state of a lost child", "last_index", g.state.LastIndex)
	g.state.DetachingRecoveryNumber, g.isRemoved = recoveryNumber, true
	clear(g.peers)
	g.startProof() // It sends no query, so the replica never votes or answers again.
}

// commitDetachedLog waits until the detachment and the entries are durable.
func (g *Group) commitDetachedLog() {
	if len(g.pendingWrites) == 0 {
		g.commitThrough(g.state.LastIndex)
	}
}

// AppendDetachedEntry returns before the entry is applied.
func (g *Group) AppendDetachedEntry(data []byte) {
	g.update(func() {
		if last := g.log.getLastID(); g.isDetached() {
			g.stepRaft(convertToRaftMessage(0, g.memberID, &pb.RaftProtocolMessage{
				Type: int32(raftpb.MsgApp), Term: g.state.Term, LogTerm: last.Term, Index: last.Index,
				Entries: []*pb.RaftEntry{{Term: g.state.Term, Index: last.Index + 1, Data: data}},
			}))
		}
	})
}

func (g *Group) removeDetachedReplica() {
	if g.isDetached() && g.appliedIndex == g.state.LastIndex {
		g.removeReplica()
	}
}
