package control

import "slices"

// leaderLoad describes the partitions whose preferred leader is one node.
type leaderLoad struct {
	orgCounts         map[uint64]int
	searchLoad, count int
}

// addGroup adds group with a sign of 1, and removes it with -1.
func (l *leaderLoad) addGroup(group *plannedGroup, sign int) {
	if group.isControl() {
		return
	}
	l.count += sign
	if group.hasOrg {
		if l.orgCounts == nil {
			l.orgCounts = map[uint64]int{}
		}
		l.orgCounts[group.org] += sign
		l.searchLoad += sign * group.searchWeight
	}
}

// computeLeaderGain returns how much more even a transfer of group makes, in order of precedence, the
// leaders of its organization, the read barriers and the number of leaders.
func computeLeaderGain(group *plannedGroup, source, target *leaderLoad) []int {
	gains := []int{0, group.searchWeight * (source.searchLoad - target.searchLoad - group.searchWeight), source.count - target.count - 1}
	if group.hasOrg {
		gains[0] = source.orgCounts[group.org] - target.orgCounts[group.org] - 1
	}
	return gains
}

// balanceLeaders changes the preferred leader, which costs no copy, where it is leaving or that is a gain.
func (p *planner) balanceLeaders() {
	noGain := make([]int, 3)
	for _, group := range p.groups {
		current := p.nodesByID[group.NodeIds[0]]
		if !group.isSettled || !current.isLeaving && (group.isControl() || group.hasMoves()) {
			continue
		}
		bestIndex, bestGain := 0, noGain
		for i, id := range group.NodeIds[1:] {
			node := p.nodesByID[id]
			if !node.isAvailable() || group.isMoveSource(id) {
				continue
			}
			if gain := computeLeaderGain(group, &current.leaders, &node.leaders); slices.Compare(gain, bestGain) > 0 || current.isLeaving && bestIndex == 0 {
				bestIndex, bestGain = i+1, gain
			}
		}
		if bestIndex == 0 {
			continue
		}
		best := p.nodesByID[group.NodeIds[bestIndex]]
		group.NodeIds[0], group.NodeIds[bestIndex] = best.Id, current.Id
		current.leaders.addGroup(group, -1)
		best.leaders.addGroup(group, 1)
		p.recordChange(group, "changed the preferred leader", best.Id, current.Id)
	}
}
