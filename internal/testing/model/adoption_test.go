package model

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// This file checks the reads and elections of the group in adoption_steps_test.go. Each voter answers a read barrier at its own
// time, between any two other steps. journal/adopted-memberships.md has the results.

const (
	staleRead          = "stale read"
	twoLeaders         = "two leaders in one term"
	conflictingCommits = "conflicting commits"
)

// barrierRound is a read that started after requiredIndex was confirmed. The zero value is no read.
type barrierRound struct {
	requiredIndex, greatestBound int8
	reader, startMembership      int8
	responders                   memberSet
}

type adoptionState struct {
	group groupState
	round barrierRound
}

// findConfirmedIndex returns the greatest index that any replica may have seen applied by a quorum.
func (m *adoptionModel) findConfirmedIndex(s *groupState) int8 {
	for index := s.committed.length; index > 0; index-- {
		informed := m.selectReplicas(s, func(r *raftReplica) bool { return r.commitIndex >= index })
		for number := s.committed.findMembership(index); number <= s.committed.findMembership(s.committed.length); number++ {
			if m.hasQuorum(number, informed) {
				return index
			}
		}
		if informed&m.selectReplicas(s, func(r *raftReplica) bool { return r.isRemoved && m.hasQuorum(r.membership, informed) }) != 0 {
			return index
		}
	}
	return 0
}

// visitRoundSteps omits each bound at or after requiredIndex, since that makes the read correct.
func (m *adoptionModel) visitRoundSteps(s adoptionState, visit func(adoptionStep, barrierRound)) {
	requiredIndex := s.round.requiredIndex
	if requiredIndex == 0 && !m.delaysVotes {
		requiredIndex = m.findConfirmedIndex(&s.group)
	}
	for member := range m.replicaCount {
		switch replica, next := &s.group.replicas[member], s.round; {
		case replica.commitIndex >= requiredIndex || next.responders.contains(member):
		case next.requiredIndex == 0:
			for number := replica.membership; number <= s.group.findLastAdoptable(replica); number++ {
				visit(adoptionStep{member, "starts a read in membership", number}, barrierRound{requiredIndex, replica.commitIndex, member, number, 1 << member})
			}
		default:
			next.responders, next.greatestBound = next.responders|1<<member, max(next.greatestBound, replica.commitIndex)
			visit(adoptionStep{member, "replies with the bound", replica.commitIndex}, next)
		}
	}
}

// canPassStaleRound lets the reader's applied index lag behind its commit index, and its membership run ahead of both.
func (m *adoptionModel) canPassStaleRound(s *adoptionState) bool {
	round, committed := s.round, &s.group.committed
	reader := &s.group.replicas[round.reader]
	for appliedIndex := round.greatestBound; appliedIndex <= reader.commitIndex && appliedIndex < round.requiredIndex; appliedIndex++ {
		knownMembership := max(round.startMembership, committed.findMembership(appliedIndex))
		first, last := knownMembership, committed.findMembership(committed.length)
		if reader.isRemoved {
			first, last = reader.membership, reader.membership
		}
		for number := first; number <= last; number++ {
			if (number <= knownMembership || m.countsInLaterMembership) && m.hasQuorum(number, round.responders) {
				return true
			}
		}
	}
	return false
}

func (m *adoptionModel) findViolation(s *adoptionState) string {
	hasOtherEntries := func(r *raftReplica) bool { return r.log.countCommonEntries(&s.group.committed) < r.commitIndex }
	switch {
	case s.group.hasRepeatedTerm:
		return twoLeaders
	case m.selectReplicas(&s.group, hasOtherEntries) != 0:
		return conflictingCommits
	case s.round.requiredIndex != 0 && m.canPassStaleRound(s):
		return staleRead
	}
	return ""
}

// searchViolation returns the first violation in breadth-first order and its steps, or "".
func (m *adoptionModel) searchViolation() (violation string, trace []string, stateCount int) {
	type searchNode struct {
		groupIndex int32
		round      barrierRound
	}
	type searchEdge struct {
		parent searchNode
		step   adoptionStep
	}
	groups := []groupState{newGroupState()}
	groupIndexes, edges := map[groupState]int32{groups[0]: 0}, map[searchNode]searchEdge{{}: {}}
	for queue := []searchNode{{}}; len(queue) > 0; queue = queue[1:] {
		node := queue[0]
		current := adoptionState{groups[node.groupIndex], node.round}
		if violation = m.findViolation(&current); violation != "" {
			for ; node != (searchNode{}); node = edges[node].parent {
				step := edges[node].step
				trace = append(trace, fmt.Sprint(step.member, " ", step.action, " ", step.argument))
			}
			slices.Reverse(trace)
			break
		}
		addNode := func(step adoptionStep, next searchNode) {
			if _, isVisited := edges[next]; !isVisited {
				edges[next], queue = searchEdge{node, step}, append(queue, next)
			}
		}
		m.visitRoundSteps(current, func(step adoptionStep, next barrierRound) { addNode(step, searchNode{node.groupIndex, next}) })
		m.visitGroupSteps(current.group, func(step adoptionStep, next groupState) {
			index, isKnown := groupIndexes[next]
			if !isKnown {
				index = int32(len(groups))
				groupIndexes[next], groups = index, append(groups, next)
			}
			addNode(step, searchNode{index, node.round})
		})
	}
	return violation, trace, len(edges)
}

func (s memberSet) contains(member int8) bool { return s&(1<<member) != 0 }

func TestAdoptedMembershipsAreSafeUnlessARuleIsOmitted(t *testing.T) {
	t.Parallel()
	const thirdVoters memberSet = 0b11010
	move := adoptionScenario{memberships: memberships, replicaCount: 4, maxTerm: 1, maxIndex: 4, proposesWrites: true}
	votes := adoptionScenario{memberships: memberships, replicaCount: 4, maxTerm: 2, maxIndex: 3, delaysVotes: true}
	twoMoves := move
	twoMoves.replicaCount, twoMoves.proposesWrites = 5, false
	twoMoves.memberships = slices.Concat(memberships, [][2]memberSet{{incomingVoters, thirdVoters}, {thirdVoters, thirdVoters}})
	for name, test := range map[string]struct {
		model    adoptionModel
		expected string
	}{
		"move":                                {model: adoptionModel{adoptionScenario: move}},
		"two moves":                           {model: adoptionModel{adoptionScenario: twoMoves}},
		"delayed votes":                       {model: adoptionModel{adoptionScenario: votes}},
		"replies count in a later membership": {adoptionModel{adoptionScenario: move, countsInLaterMembership: true}, staleRead},
		"votes count in a later membership":   {adoptionModel{adoptionScenario: votes, keepsVotes: true}, twoLeaders},
		"a removed reader keeps its quorum":   {adoptionModel{adoptionScenario: move, freezesRemovedReplica: true}, staleRead},
		"a removed voter keeps its quorum":    {adoptionModel{adoptionScenario: votes, freezesRemovedReplica: true}, twoLeaders},
	} {
		t.Run(name, func(t *testing.T) {
			violation, trace, stateCount := test.model.searchViolation()
			t.Logf("%d states. %s", stateCount, strings.Join(trace, "; "))
			require.Equal(t, test.expected, violation)
		})
	}
}
