package model

import (
	"fmt"
	"math/bits"
	"testing"

	"github.com/stretchr/testify/require"
)

// This file models the read barrier of one Raft group. Raft itself is assumed, so all logs are prefixes of one list of
// entries. In every state, every replica reads with every set of replies. journal/majority-reads.md has the results.

// memberSet has a bit for each member.
type memberSet uint8

const (
	memberCount = 4
	// faultyMember restarts, gets an old disk, or starts without state. An earlier copy of it runs as the process earlierCopy.
	faultyMember, earlierCopy = 2, memberCount
	// A change of voters replaces member 0 by the learner 3.
	outgoingVoters, incomingVoters memberSet = 0b0111, 0b1110
)

// memberships are the halves of the initial, the joint and the final membership.
var memberships = [][2]memberSet{{outgoingVoters, outgoingVoters}, {outgoingVoters, incomingVoters}, {incomingVoters, incomingVoters}}

func (s memberSet) isQuorumOf(membership [2]memberSet) bool {
	return bits.OnesCount8(uint8(s&membership[0])) >= 2 && bits.OnesCount8(uint8(s&membership[1])) >= 2
}

type entryKind int

const (
	writeEntry entryKind = iota
	membershipEntry
	splitEntry
)

// barrierModel is a scenario, and the rules that the protocol omits.
type barrierModel struct {
	entries     []entryKind
	startsEmpty bool

	omitsFloor, omitsProof, omitsIncarnations, omitsConfirmation      bool
	repliesWhileEmpty, acceptsOverlappingSnapshot, keepsOldMembership bool
	ignoresNamedMemberships                                           bool
}

type barrierProcess struct {
	lastIndex, commitIndex, floor int8
	// reportedIndex is the greatest index whose digest any run of the process has sent.
	reportedIndex                                        int8
	isUnproven, isEmpty, hasChildState, hasAnsweredProof bool
}

type barrierState struct {
	processes                  [memberCount + 1]barrierProcess
	proposedIndex, commitIndex int8
	hasEarlierCopy, isFenced   bool
	// The first phase of the proof sets isFenced, fenceIndex to proposedIndex, and requiredIndex to the end of the longest log.
	// The memberships after fenceIndex carry the new incarnation.
	fenceIndex, requiredIndex int8
}

func (m *barrierModel) countMemberships(throughIndex int8) (count int) {
	for _, kind := range m.entries[:throughIndex] {
		if kind == membershipEntry {
			count++
		}
	}
	return count
}

func (s *barrierState) selectMembers(isSelected func(barrierProcess) bool) (members memberSet) {
	for member, process := range s.processes[:memberCount] {
		if isSelected(process) {
			members |= 1 << member
		}
	}
	return members
}

// findPrerequisite returns the entry that a leader has applied before it proposes index, or 0.
func (m *barrierModel) findPrerequisite(index int8) int8 {
	for earlier := index - 1; earlier > 0 && m.entries[index-1] != writeEntry; earlier-- {
		if m.entries[earlier-1] != writeEntry {
			return earlier
		}
	}
	return 0
}

func (m *barrierModel) isSplitAt(index int8) bool {
	return index > 0 && m.entries[index-1] == splitEntry
}

func (m *barrierModel) listSuccessors(current barrierState) (successors []barrierState) {
	addStep := func(isEnabled bool, change func(next *barrierState)) {
		if next := current; isEnabled {
			change(&next)
			successors = append(successors, next)
		}
	}
	addStep(int(current.proposedIndex) < len(m.entries) && current.commitIndex >= m.findPrerequisite(current.proposedIndex+1), func(next *barrierState) { next.proposedIndex++ })
	holders := current.selectMembers(func(p barrierProcess) bool { return p.lastIndex > current.commitIndex })
	addStep(holders.isQuorumOf(memberships[m.countMemberships(current.commitIndex)]), func(next *barrierState) { next.commitIndex++ })
	for member, process := range current.processes[:memberCount] {
		if process.isUnproven && !current.isFenced {
			continue
		}
		addStep(!process.isEmpty && process.lastIndex < current.proposedIndex, func(next *barrierState) {
			next.processes[member].lastIndex++
			next.processes[member].commitIndex = max(process.commitIndex, m.findPrerequisite(process.lastIndex+1))
		})
		addStep(member == faultyMember && process.commitIndex < min(process.lastIndex, current.commitIndex), func(next *barrierState) {
			p := &next.processes[member]
			p.commitIndex++
			p.reportedIndex, p.hasChildState = max(p.reportedIndex, p.commitIndex), p.hasChildState || m.isSplitAt(p.commitIndex)
		})
		addStep(m.isSplitAt(current.commitIndex) && (process.isEmpty || m.acceptsOverlappingSnapshot), func(next *barrierState) {
			next.processes[member].hasChildState = true
		})
	}
	m.addFaultSteps(current, addStep)
	return successors
}

func (m *barrierModel) addFaultSteps(current barrierState, addStep func(bool, func(*barrierState))) {
	faulty := current.processes[faultyMember]
	addStep(!current.hasEarlierCopy, func(next *barrierState) {
		next.processes[faultyMember].commitIndex, next.processes[faultyMember].floor = 0, faulty.lastIndex
	})
	for lastIndex := range faulty.lastIndex + 1 {
		addStep(!current.hasEarlierCopy, func(next *barrierState) {
			next.hasEarlierCopy, next.processes[earlierCopy] = true, barrierProcess{commitIndex: max(faulty.commitIndex, faulty.floor), isEmpty: faulty.isEmpty}
			p := &next.processes[faultyMember]
			p.lastIndex, p.commitIndex, p.floor, p.isUnproven = lastIndex, 0, lastIndex, true
		})
	}
	voters, proposedVoters := m.findProofVoters(&current)
	addStep(faulty.isUnproven && current.isFenced && (faulty.lastIndex >= current.requiredIndex || m.omitsProof), func(next *barrierState) {
		next.processes[faultyMember].isUnproven, next.processes[faultyMember].floor, next.requiredIndex = false, faulty.lastIndex, 0
	})
	addStep(faulty.isUnproven && !current.isFenced, func(next *barrierState) {
		next.isFenced, next.fenceIndex = true, current.proposedIndex
		for member := range memberCount {
			p := &next.processes[member]
			if p.hasAnsweredProof = (voters|proposedVoters)&(1<<member) != 0; voters&(1<<member) != 0 {
				next.requiredIndex = max(next.requiredIndex, p.lastIndex)
			}
		}
	})
}

// findProofVoters returns the voters of the newest membership whose commit a reply to the proof names, and those that the logs of
// the replies propose. The commit of a later membership may be known to none of them.
func (m *barrierModel) findProofVoters(s *barrierState) (voters, proposedVoters memberSet) {
	for number, previous := 0, -1; number != previous; {
		previous, voters = number, memberships[number][0]|memberships[number][1]
		for member, process := range s.processes[:memberCount] {
			if voters&(1<<member) != 0 && !m.ignoresNamedMemberships {
				number, proposedVoters = max(number, m.countMemberships(process.commitIndex)), proposedVoters|memberships[m.countMemberships(process.lastIndex)][1]
			}
		}
	}
	return voters, proposedVoters
}

// findConfirmedIndex returns the last entry that an acknowledgement or an answer may have reflected, in the group or its child.
// In the worst case for a read, the members that it does not ask have applied all that they can, so that needs no steps.
func (m *barrierModel) findConfirmedIndex(s barrierState, asked uint8) int8 {
	for member := range memberCount {
		if p := &s.processes[member]; member != faultyMember && asked&(1<<member) == 0 {
			p.reportedIndex = min(p.lastIndex, s.commitIndex)
			p.hasChildState = p.hasChildState || m.isSplitAt(p.reportedIndex)
		}
	}
	for index := s.commitIndex; index > 0; index-- {
		if m.omitsConfirmation || m.isSplitAt(index) && s.selectMembers(func(p barrierProcess) bool { return p.hasChildState }).isQuorumOf(memberships[0]) {
			return index
		}
		for _, membership := range memberships[m.countMemberships(index) : m.countMemberships(s.commitIndex)+1] {
			if s.selectMembers(func(p barrierProcess) bool { return p.reportedIndex >= index }).isQuorumOf(membership) {
				return index
			}
		}
	}
	return 0
}

// canPassRound reports whether reader passes a barrier once it has applied appliedIndex, if the processes in asked get its request.
func (m *barrierModel) canPassRound(s *barrierState, reader int, asked uint8, appliedIndex int8) bool {
	var counted memberSet
	knowsFence := s.processes[reader].hasAnsweredProof
	for index, process := range s.processes {
		if asked&(1<<index) == 0 {
			continue
		}
		bound := process.commitIndex
		if !m.omitsFloor {
			bound = max(bound, process.floor)
		}
		if bound > appliedIndex || process.isUnproven || process.isEmpty && (index == reader || !m.repliesWhileEmpty) {
			return false
		}
		knowsFence = knowsFence || process.hasAnsweredProof && (!m.omitsIncarnations || reader == earlierCopy)
		if index != earlierCopy {
			counted |= 1 << index
		} else if counted |= 1 << faultyMember; !s.hasEarlierCopy || knowsFence {
			return false
		}
	}
	first := m.countMemberships(appliedIndex)
	if m.keepsOldMembership {
		first = m.countMemberships(s.processes[reader].commitIndex)
	}
	for number := first; number <= m.countMemberships(s.commitIndex); number++ {
		isRefused := asked&(1<<earlierCopy) != 0 && s.isFenced && number > m.countMemberships(s.fenceIndex)
		if counted.isQuorumOf(memberships[number]) && !isRefused {
			return true
		}
	}
	return false
}

// findStaleRead returns a description of a read that misses a confirmed entry, or "".
func (m *barrierModel) findStaleRead() (description string, stateCount int) {
	var initial barrierState
	initial.processes[faultyMember].isEmpty = m.startsEmpty
	states, isVisited := []barrierState{initial}, map[barrierState]bool{initial: true}
	for ; len(states) > 0; states = states[1:] {
		for asked := range uint8(1 << len(initial.processes)) {
			for appliedIndex := range m.findConfirmedIndex(states[0], asked) {
				for reader := range initial.processes {
					if asked&(1<<reader) != 0 && m.canPassRound(&states[0], reader, asked, appliedIndex) {
						return fmt.Sprintf("process %d reads at index %d with the processes %05b in %+v", reader, appliedIndex, asked, states[0]), len(isVisited)
					}
				}
			}
		}
		for _, next := range m.listSuccessors(states[0]) {
			if !isVisited[next] {
				isVisited[next], states = true, append(states, next)
			}
		}
	}
	return "", len(isVisited)
}

func TestBarrierReflectsEveryConfirmedEntryUnlessARuleIsOmitted(t *testing.T) {
	t.Parallel()
	writes, split := []entryKind{writeEntry, writeEntry}, []entryKind{writeEntry, splitEntry}
	move := []entryKind{membershipEntry, membershipEntry, writeEntry}
	for name, test := range map[string]struct {
		model   barrierModel
		isStale bool
	}{
		"writes":                        {model: barrierModel{entries: writes}},
		"move":                          {model: barrierModel{entries: move}},
		"write in a joint membership":   {model: barrierModel{entries: []entryKind{membershipEntry, writeEntry, membershipEntry}}},
		"write before a move":           {model: barrierModel{entries: []entryKind{writeEntry, membershipEntry, membershipEntry}}},
		"split":                         {model: barrierModel{entries: split}},
		"split with an empty voter":     {model: barrierModel{entries: split, startsEmpty: true}},
		"no confirmation":               {barrierModel{entries: writes, omitsConfirmation: true}, true},
		"no floor":                      {barrierModel{entries: writes, omitsFloor: true}, true},
		"no proof":                      {barrierModel{entries: writes, omitsProof: true}, true},
		"no incarnations in replies":    {barrierModel{entries: writes, omitsIncarnations: true}, true},
		"membership of the request":     {barrierModel{entries: move, keepsOldMembership: true}, true},
		"a proof in the old membership": {barrierModel{entries: move, ignoresNamedMemberships: true}, true},
		"an empty voter replies":        {barrierModel{entries: split, startsEmpty: true, repliesWhileEmpty: true}, true},
		"a child overlaps with parent":  {barrierModel{entries: split, acceptsOverlappingSnapshot: true}, true},
	} {
		t.Run(name, func(t *testing.T) {
			description, stateCount := test.model.findStaleRead()
			t.Logf("%d states. %s", stateCount, description)
			require.Equal(t, test.isStale, description != "", description)
		})
	}
}
