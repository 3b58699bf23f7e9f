package control

import (
	"maps"
	"slices"
	"time"

	"github.com/genswitch/genswitch/internal/cluster/clustermap"
)

const (
	// A node is late in a round if its delay exceeds both minLateDelay and lateDelayRatio times the median.
	minLateDelay   = 8 * time.Millisecond
	lateDelayRatio = 4
	// slowDuration of lateness make a node slow. Leaderships move within seconds, but a replica's move copies all its data.
	slowDuration = 2 * time.Minute
)

// nodeSlowness is the state of one node in a slownessTracker.
type nodeSlowness struct {
	// lateDuration grows while the node is late and shrinks otherwise, between 0 and slowDuration.
	lateDuration time.Duration
	// isSlow changes only at those two bounds.
	isSlow bool
}

// slownessTracker finds the nodes that have been much slower than most for minutes.
type slownessTracker map[clustermap.NodeID]nodeSlowness

// recordDelays adds a round, elapsed after the previous one. A node without a delay keeps its state.
func (t slownessTracker) recordDelays(delays map[clustermap.NodeID]time.Duration, elapsed time.Duration) {
	sorted := slices.Sorted(maps.Values(delays))
	for id, delay := range delays {
		node := t[id]
		if delay > max(minLateDelay, lateDelayRatio*sorted[(len(sorted)-1)/2]) {
			node.lateDuration = min(node.lateDuration+elapsed, slowDuration)
		} else {
			node.lateDuration = max(node.lateDuration-elapsed, 0)
		}
		node.isSlow = node.lateDuration == slowDuration || node.isSlow && node.lateDuration > 0
		t[id] = node
	}
}

func (o *observer) recordSlowness(s *survey, now time.Time) {
	if o.slowness == nil {
		o.slowness = slownessTracker{}
		return
	}
	delays := map[clustermap.NodeID]time.Duration{}
	for id, node := range s.Nodes {
		delays[id] = time.Duration(node.DelayMicroseconds) * time.Microsecond
	}
	o.slowness.recordDelays(delays, min(now.Sub(o.sampleTime), maxObservationGap))
}

// hasFastMajority reports whether a majority needs neither a slow voter nor excluded, which may be nil.
func (g *plannedGroup) hasFastMajority(excluded *plannedNode) bool {
	return 2*g.sumOverVoters(excluded, func(voter *plannedNode) int { return convertToRank(!voter.isSlow) }) > len(g.plannedVoters)
}

// separateSlowVoters moves a slow voter if every write and read barrier of group has to wait for one. All partitions
// of a copyset leave the same node, which then takes replicas of other copysets.
func (p *planner) separateSlowVoters(group *plannedGroup) {
	if group.hasFastMajority(nil) || !p.isMovable(group) {
		return
	}
	var source *plannedNode
	for _, voter := range group.plannedVoters {
		if voter.isSlow && (source == nil || voter.Id < source.Id) {
			source = voter
		}
	}
	if source.outgoingCount >= p.movesPerNode {
		return
	}
	if target, conflictCount := p.findTarget(group, source, false); target != nil && !target.isSlow && conflictCount <= group.countZoneConflicts(source, source) {
		p.startMove(group, source, target, "from one of several slow nodes")
	}
}
