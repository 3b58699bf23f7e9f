package changelog

import "github.com/genswitch/genswitch/internal/node/changelog/backlog"

// admissionTicks is how long a proposal waits for capacity before it is refused.
const admissionTicks = 5

func (g *Group) countCommittedBacklog() int64 {
	return g.log.countBytes(g.appliedIndex, g.state.CommitIndex)
}

func (g *Group) measureBacklog() backlog.Sizes {
	sizes := backlog.Sizes{Unapplied: g.log.countBytes(g.appliedIndex, g.state.LastIndex), Urgent: g.proposals.urgentBytes}
	if g.isLeader() {
		sizes.Proposed = sizes.Unapplied
	} else if !g.isRestoring() {
		sizes.Followed = g.countCommittedBacklog()
	}
	return sizes
}

// isCatchingUp means that this replica would be a poor voter or leader.
func (g *Group) isCatchingUp() bool {
	return g.proof != nil || g.isDiverged() || g.isEmpty() || g.isRestoring() || g.isDiskStalled() || g.host.isStopping.Load() || g.host.IsRecovering() ||
		g.host.backlog.IsApplyLagging(g.countCommittedBacklog())
}

// isDiskStalled means that a write has been waiting for a slow or full disk for several seconds.
func (g *Group) isDiskStalled() bool {
	return len(g.pendingWrites) > 0 && g.tick-g.pendingWrites[0].startTick > leaderlessTicks
}
