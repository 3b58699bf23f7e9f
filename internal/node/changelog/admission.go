package changelog

import (
	"sync/atomic"
)

const (
	// admissionTicks is how long a proposal waits for capacity before it is refused.
	admissionTicks = 5

	// Limits as multiples of Config.GroupBacklogBytes or Config.NodeBacklogBytes.
	editBacklogFactor     = 3
	entryCacheFactor      = 6
	followerBacklogFactor = 16
)

// backlogSizes is one group's share of the node's backlog, in bytes.
type backlogSizes struct {
	// proposed counts the unapplied entries of a leader.
	proposed int64
	// followed counts the committed, unapplied entries of a follower, up to Config.GroupBacklogBytes,
	// so that one replica that is catching up does not stop the bulk writes of all others.
	followed int64
	// unapplied counts all unapplied entries. Only these are cached in memory.
	unapplied int64
	// urgent counts pending proposals of ClassUrgent.
	urgent int64
}

// nodeBacklog is the sum of the backlogSizes of all groups.
type nodeBacklog struct {
	proposed, followed, unapplied, urgent atomic.Int64
	// reduced is closed when a backlog shrinks. It is nil while no proposal waits.
	reduced atomic.Pointer[chan struct{}]
}

func (b *nodeBacklog) subscribeToReduction() <-chan struct{} {
	for {
		if reduced := b.reduced.Load(); reduced != nil {
			return *reduced
		}
		b.reduced.CompareAndSwap(nil, new(make(chan struct{})))
	}
}

func (g *Group) countCommittedBacklog() int64 {
	return g.log.countBytes(g.appliedIndex, g.state.CommitIndex)
}

func (g *Group) measureBacklog() backlogSizes {
	sizes := backlogSizes{unapplied: g.log.countBytes(g.appliedIndex, g.state.LastIndex), urgent: g.proposals.urgentBytes}
	if g.isLeader() {
		sizes.proposed = sizes.unapplied
	} else if !g.isRestoring() {
		sizes.followed = min(g.countCommittedBacklog(), g.host.config.GroupBacklogBytes)
	}
	return sizes
}

func (g *Group) publishBacklog(sizes backlogSizes) {
	previous, total := g.backlog, &g.host.backlog
	if sizes == previous {
		return
	}
	g.backlog = sizes
	total.proposed.Add(sizes.proposed - previous.proposed)
	total.followed.Add(sizes.followed - previous.followed)
	total.unapplied.Add(sizes.unapplied - previous.unapplied)
	total.urgent.Add(sizes.urgent - previous.urgent)
	if sizes.proposed < previous.proposed || sizes.followed < previous.followed || sizes.urgent < previous.urgent {
		if reduced := total.reduced.Swap(nil); reduced != nil {
			close(*reduced)
		}
	}
}

// hasCapacity ignores the size of the new entry, so that small entries cannot starve a large one.
func (g *Group) hasCapacity(class Class) bool {
	groupLimit, nodeLimit, total := g.host.config.GroupBacklogBytes, g.host.config.NodeBacklogBytes, &g.host.backlog
	switch class {
	case ClassUrgent:
		return g.backlog.urgent < groupLimit && total.urgent.Load() < nodeLimit
	case ClassEdit:
		return g.backlog.proposed < editBacklogFactor*groupLimit && total.proposed.Load() < editBacklogFactor*nodeLimit
	default:
		return g.backlog.proposed < groupLimit && total.proposed.Load()+total.followed.Load() < nodeLimit
	}
}

// checkCapacity returns nil if class is admitted, and otherwise a channel that is closed when it is
// worth checking again.
func (g *Group) checkCapacity(class Class) <-chan struct{} {
	if g.hasCapacity(class) {
		return nil
	}
	// Another group may reduce the backlog between the first check and the subscription.
	if reduced := g.host.backlog.subscribeToReduction(); !g.hasCapacity(class) {
		return reduced
	}
	return nil
}

// isEntryCacheFull means that new entries are read back from disk when they are applied.
func (h *Host) isEntryCacheFull() bool {
	return h.backlog.unapplied.Load() > entryCacheFactor*h.config.NodeBacklogBytes
}

// isApplyBacklogFull means that a follower accepts no more entries, because it could not truncate them.
func (g *Group) isApplyBacklogFull() bool {
	return g.countCommittedBacklog() > followerBacklogFactor*g.host.config.GroupBacklogBytes
}

// isCatchingUp means that this replica would be a poor voter or leader.
func (g *Group) isCatchingUp() bool {
	return g.proof != nil || g.isEmpty() || g.isRestoring() || g.isDiskStalled() || g.host.isStopping.Load() || g.host.IsRecovering() ||
		g.countCommittedBacklog() > editBacklogFactor*g.host.config.GroupBacklogBytes
}

// isDiskStalled means that a write has been waiting for a slow or full disk for several seconds.
func (g *Group) isDiskStalled() bool {
	return len(g.pendingWrites) > 0 && g.tick-g.pendingWrites[0].startTick > leaderlessTicks
}
