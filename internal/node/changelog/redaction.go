package changelog

import (
	"math"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/genswitch/genswitch/internal/base/pb"
	"github.com/genswitch/genswitch/internal/node/changelog/raftgroup"
)

// A replica that does not get the entries that delete data, as on a full disk, must still delete it. It redacts its state: it
// changes it outside the log. Later entries would then have other results than on its peers, so it continues only from a
// snapshot. It keeps its vote and the rest of its data meanwhile. journal/missed-erasures.md has the alternatives.

// RedactableStateMachine is a StateMachine that supports Group.RedactState. Its methods are called concurrently with the
// others, and must not block.
type RedactableStateMachine interface {
	// GetRedactedIndex returns the lastIndex of RedactState, also after a restart. It returns 0 after Restore, and
	// once a later entry has been applied, as after a recovery. The child of a redacted state has the index 1.
	GetRedactedIndex() uint64
	// RedactEntry returns data without what RedactState has deleted, at the same length. It must not modify data.
	RedactEntry(data []byte) []byte
}

// redaction is the part of a Group that keeps a redacted state apart from the log.
type redaction struct {
	// machine is nil if the state machine is no RedactableStateMachine.
	machine RedactableStateMachine
	// pendingIndex is the last index of the log during RedactState, and otherwise 0.
	pendingIndex uint64
	// leaderCommitIndex is from the leader's last message, or from the replica's removal. The replica's term is not before that entry's.
	leaderCommitIndex uint64
}

// getIndex returns 0 unless the state is redacted.
func (r *redaction) getIndex() uint64 {
	if r.machine == nil {
		return 0
	}
	return max(r.pendingIndex, r.machine.GetRedactedIndex())
}

func (r *redaction) isActive() bool { return r.getIndex() != 0 }

// needsSnapshot reports whether a log that ends at lastIndex must take no entries.
func (r *redaction) needsSnapshot(lastIndex uint64) bool {
	return r.getIndex() >= max(lastIndex, 1)
}

// getMissingCommitIndex returns the index after a redacted log, which RedactState knew to be committed, or 0. The child of a redacted
// state has no such knowledge, and an unproven replica may be in a recovery that has lost the entry.
func (g *Group) getMissingCommitIndex() uint64 {
	if !g.redaction.needsSnapshot(g.state.LastIndex) || g.state.LastIndex <= raftgroup.BootstrapIndex || !g.freshness.isProven() {
		return 0
	}
	return g.state.LastIndex + 1
}

// commitMissingEntry takes the getMissingCommitIndex of a follower in the present term. A leader has every committed entry, but may
// not know of its commit. If it needs that follower for a majority, it never will: the follower takes no entries, and Raft ignores
// a snapshot that ends within its log. Only a follower accepts a commit index, so the leader steps down for it.
func (g *Group) commitMissingEntry(follower memberID, index uint64) {
	if g.isLeader() && index > g.state.CommitIndex && index <= g.state.LastIndex && g.tick-g.roleChangeTick > g.timing.ElectionTicks {
		g.node.StepDown(follower, g.state.Term)
		g.processReady()
		g.commitThrough(index)
	}
}

// redactEntry returns what the write-ahead log may keep of entry.
func (r *redaction) redactEntry(entry *raftpb.Entry) *raftpb.Entry {
	if !r.isActive() || entry.GetType() != raftpb.EntryNormal {
		return entry
	}
	return &raftpb.Entry{Type: entry.Type, Term: entry.Term, Index: entry.Index, Data: r.machine.RedactEntry(entry.GetData())}
}

// recordRemoval takes the committed membership that has removed this replica, to which no leader sends anything.
func (g *Group) recordRemoval(membership *pb.RaftMembership) {
	if g.redaction.leaderCommitIndex = membership.GetIndex(); membership.GetTerm() > g.state.Term {
		g.node.AdoptTerm(membership.Term)
	}
}

// MarkGroupEnded is for a replica that stays as a last copy, although its group no longer exists. It allows RedactState.
func (g *Group) MarkGroupEnded() { g.update(func() { g.redaction.leaderCommitIndex = math.MaxUint64 }) }

// LacksCommittedEntry reports whether this replica knows of a committed entry after its log.
func (g *Group) LacksCommittedEntry() (lacksEntry bool) {
	g.update(func() { lacksEntry = g.state.LastIndex < g.redaction.leaderCommitIndex })
	return lacksEntry
}

// RedactState calls redact, serialized with Apply and Restore, if the log lacks a committed entry: the replica then cannot
// become the leader, and a snapshot will replace its log. Otherwise, and while the replica applies entries, it does nothing.
func (g *Group) RedactState(redact func(lastIndex uint64) error) error {
	if !g.applier.applyMutex.TryLock() {
		return nil
	}
	defer g.applier.applyMutex.Unlock()
	var lastIndex uint64
	g.update(func() {
		if g.state.LastIndex < g.redaction.leaderCommitIndex && !g.isLeader() && !g.isRestoring() && !g.isDetached() {
			lastIndex, g.redaction.pendingIndex = g.state.LastIndex, g.state.LastIndex
			// The peers' digests of unapplied entries would differ.
			g.digests.checker.RetainMembers(nil)
		}
	})
	if lastIndex == 0 {
		return nil
	}
	defer g.update(func() { g.redaction.pendingIndex = 0 })
	return redact(lastIndex)
}
