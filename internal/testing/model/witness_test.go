package model

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/genswitch/genswitch/internal/base/pb"
	"github.com/genswitch/genswitch/internal/base/witness"
)

// This file models the witnessed reads of one member of a Raft group, with the router's real validation. Raft itself is assumed, so all
// logs are prefixes of one list. Each report is a step of its own, at any time after the read's start. Digests are sent as early as
// possible, and every other awaited member is taken to have applied them. journal/witnesses.md has the results.

// witnessModel is a scenario, and the rules that the protocol omits.
type witnessModel struct {
	entries []entryKind
	reader  int8
	// faulty is the member that may restart, be replaced by a copy of its disk, apply an entry wrongly, or be the survivor of a recovery.
	faulty                                            int8
	restarts, isCopied, diverges, recovers, usesJumps bool

	ignoresAwaited, awaitsFromStart, omitsWitnessFloor, omitsReaderFloor, ignoresIncarnations bool
	reportsApplied, ignoresSplit, ignoresMembership, ignoresLoggedMembership, ignoresRecovery bool
	countsLearner                                                                             bool
}

type witnessProcess struct {
	logged, applied, floor int8
	// awaitedIndex is the applied index from which the process awaits the reader, plus 1, or 0.
	awaitedIndex int8
	// reported is the greatest index of which any run has sent a correct digest, and released that of one without the reader.
	reported, released int8
}

// witnessReply is a pb.ReplicaReport. index is the reader's compared index, or a witness's bound.
type witnessReply struct {
	isSet, knowsCopy bool
	epoch, index     int8
	// correctIndex is the last entry that the reader's answer reflects correctly.
	correctIndex int8
}

type witnessState struct {
	// processes[earlierCopy] is a paused copy of the faulty member.
	processes [memberCount + 1]witnessProcess
	replies   [memberCount + 1]witnessReply
	commit    int8
	hasFault  bool
	// wrongIndex is the entry that the faulty member has applied wrongly, or 0.
	wrongIndex int8
	// required is the last entry that was confirmed before the read, or 0 before that.
	required int8
}

func (m *witnessModel) findLastEntry(index int8, kind entryKind) int8 {
	for ; index > 0 && m.entries[index-1] != kind; index-- {
	}
	return index
}

func (m *witnessModel) getMembership(index int8) [2]memberSet {
	count := 0
	for _, kind := range m.entries[:index] {
		if kind == membershipEntry {
			count++
		}
	}
	return memberships[count]
}

// listMembers omits the learner unless the scenario needs it.
func (m *witnessModel) listMembers() []int8 {
	if m.reader == 3 || slices.Contains(m.entries, membershipEntry) {
		return []int8{0, 1, 2, 3}
	}
	return []int8{0, 1, 2}
}

func (m *witnessModel) selectMembers(s *witnessState, isSelected func(*witnessProcess) bool) (set memberSet) {
	for _, id := range m.listMembers() {
		if isSelected(&s.processes[id]) {
			set |= 1 << id
		}
	}
	return set
}

// findConfirmedIndex returns the last entry that any replica can have confirmed. The child of a split needs no more than a quorum.
func (m *witnessModel) findConfirmedIndex(s *witnessState) int8 {
	if m.recovers && s.hasFault {
		return int8(len(m.entries)) + 1 // The survivor confirms a further write alone.
	}
	for index := s.commit; index > 0; index-- {
		counted := m.selectMembers(s, func(p *witnessProcess) bool {
			return p.reported >= index && (p.released >= index || s.processes[m.reader].reported >= index || m.ignoresAwaited || m.entries[index-1] == splitEntry)
		})
		for applied := index; applied <= s.commit; applied++ {
			if m.selectMembers(s, func(p *witnessProcess) bool { return p.applied >= applied }) != 0 && counted.isQuorumOf(m.getMembership(applied)) {
				return index
			}
		}
	}
	return 0
}

// sendDigest records the digest that a member can send in its present state.
func (m *witnessModel) sendDigest(s *witnessState, id int8) {
	if p := &s.processes[id]; id != m.faulty || s.wrongIndex == 0 {
		if p.reported = max(p.reported, p.applied); p.awaitedIndex == 0 {
			p.released = max(p.released, p.applied)
		}
	}
}

func (m *witnessModel) listSuccessors(s witnessState, visit func(witnessState)) {
	if next := s; m.selectMembers(&s, func(p *witnessProcess) bool { return p.logged > s.commit }).isQuorumOf(m.getMembership(s.commit)) {
		next.commit++
		visit(next)
	}
	for _, id := range m.listMembers() {
		p := s.processes[id]
		// A membership change is appended only once the previous entries are committed.
		if next := s; int(p.logged) < len(m.entries) && (p.logged <= s.commit || m.entries[p.logged] == writeEntry && m.entries[p.logged-1] == writeEntry) {
			next.processes[id].logged++
			visit(next)
		}
		// A snapshot takes the place of several entries, which need not be in the log.
		for applied := p.applied + 1; applied <= s.commit && (m.usesJumps || applied == p.applied+1 && applied <= p.logged); applied++ {
			next := s
			next.processes[id].applied, next.processes[id].logged = applied, max(p.logged, applied)
			if wrong := next; m.diverges && id == m.faulty && s.wrongIndex == 0 {
				wrong.wrongIndex = applied
				visit(wrong)
			}
			m.sendDigest(&next, id)
			visit(next)
		}
		if next := s; id != m.reader && s.required == 0 {
			if next.processes[id].awaitedIndex = 0; p.awaitedIndex == 0 {
				next.processes[id].awaitedIndex = 1 + p.applied
			}
			m.sendDigest(&next, id)
			visit(next)
		}
	}
	m.listFaults(s, visit)
	if next := s; s.required == 0 {
		if next.required = m.findConfirmedIndex(&s); next.required != 0 {
			visit(next)
		}
		return
	}
	for id := range int8(memberCount + 1) {
		isRunning := slices.Contains(m.listMembers(), id) || id == earlierCopy && m.isCopied && s.hasFault
		if next := s; isRunning && !s.replies[id].isSet && (!m.recovers || !s.hasFault || id == m.faulty || id == m.reader) {
			if next.replies[id] = m.describeProcess(&s, id); next.replies[id].isSet {
				visit(next)
			}
		}
	}
}

func (m *witnessModel) listFaults(s witnessState, visit func(witnessState)) {
	p, next := s.processes[m.faulty], s
	restarted := &next.processes[m.faulty]
	switch next.hasFault = true; {
	case s.hasFault:
	case m.restarts:
		for applied := range p.applied + 1 {
			*restarted = witnessProcess{logged: p.logged, applied: applied, floor: p.logged, reported: p.reported, released: p.released}
			visit(next)
		}
	case m.isCopied:
		// The proof gives the new process the log of all other voters, and they store its incarnation.
		end := max(s.processes[(m.faulty+1)%3].logged, s.processes[(m.faulty+2)%3].logged)
		next.processes[earlierCopy], *restarted = p, witnessProcess{logged: end, floor: end, reported: p.reported, released: p.released}
		visit(next)
	case m.recovers:
		visit(next)
	}
}

// describeProcess is changelog.Group.DescribeReader or DescribeWitness.
func (m *witnessModel) describeProcess(s *witnessState, id int8) witnessReply {
	p, member := s.processes[id], id
	if id == earlierCopy {
		member = m.faulty
	}
	isReader, membership := member == m.reader, m.getMembership(p.applied)
	reply := witnessReply{isSet: true, knowsCopy: m.isCopied && s.hasFault && id != earlierCopy && !m.ignoresIncarnations, correctIndex: p.applied}
	var sharedBound int8
	if isReader && !m.omitsReaderFloor || !isReader && !m.omitsWitnessFloor {
		sharedBound = p.floor
	}
	if !m.ignoresSplit {
		reply.epoch = m.findLastEntry(p.applied, splitEntry)
	}
	if !m.ignoresMembership {
		reply.epoch = max(reply.epoch, m.findLastEntry(p.applied, membershipEntry))
	}
	if sharedBound = max(sharedBound, reply.epoch); !m.ignoresMembership && !m.ignoresLoggedMembership {
		sharedBound = max(sharedBound, m.findLastEntry(p.logged, membershipEntry))
	}
	if m.recovers && s.hasFault && id == m.faulty && !m.ignoresRecovery {
		reply.epoch = -1
	}
	switch reply.index = p.applied; {
	case sharedBound > p.applied || membership[0] != membership[1] && !m.ignoresMembership:
		return witnessReply{}
	case isReader && member == m.faulty && s.wrongIndex != 0:
		if reply.correctIndex = s.wrongIndex - 1; !m.reportsApplied {
			reply.index = reply.correctIndex
		}
	case !isReader && p.awaitedIndex != 0 && m.awaitsFromStart:
		reply.index = sharedBound
	case !isReader && p.awaitedIndex != 0:
		reply.index = max(sharedBound, p.awaitedIndex-1)
	}
	return reply
}

// encodeReply lists the voters of the reader's membership first.
func (m *witnessModel) encodeReply(id int8, reply witnessReply, voters memberSet) *pb.ReplicaReport {
	order := []int8{0, 1, 2, 3}
	if voters == incomingVoters {
		order = []int8{3, 1, 2, 0}
	}
	report := &pb.ReplicaReport{
		Epoch: uint64(reply.epoch), VoterCount: 3, Incarnations: make([]uint64, memberCount),
		ComparedIndex: uint64(reply.index), Bounds: slices.Repeat([]uint64{uint64(reply.index)}, memberCount),
	}
	if m.countsLearner {
		order = []int8{3, 1, 2, 0}
	}
	if reply.knowsCopy {
		report.Incarnations[slices.Index(order, m.faulty)] = 1 << 32
	}
	if id == earlierCopy {
		id = m.faulty
	}
	report.OwnIndex = uint32(slices.Index(order, id))
	return report
}

// judgeReplies reports whether the router accepts an answer, and whether one that it accepts lacks a required entry.
func (m *witnessModel) judgeReplies(s *witnessState) (isAccepted, isStale bool) {
	for _, readerID := range []int8{m.reader, earlierCopy} {
		answer := s.replies[readerID]
		if !answer.isSet || readerID == earlierCopy && m.faulty != m.reader {
			continue
		}
		voters, witnesses := m.getMembership(answer.correctIndex)[0], []*pb.ReplicaReport(nil)
		for id, reply := range s.replies {
			if reply.isSet && int8(id) != m.reader && (id != earlierCopy || m.faulty != m.reader) {
				witnesses = append(witnesses, m.encodeReply(int8(id), reply, voters))
			}
		}
		if witness.ValidateRead(m.encodeReply(readerID, answer, voters), witnesses) == witness.Valid {
			isAccepted, isStale = true, isStale || answer.correctIndex < s.required
		}
	}
	return isAccepted, isStale
}

func (m *witnessModel) searchStates() (stateCount, acceptedCount int, isStale bool) {
	pending, isVisited := []witnessState{{}}, map[witnessState]bool{{}: true}
	for len(pending) > 0 && !isStale {
		s := pending[len(pending)-1]
		pending = pending[:len(pending)-1]
		var isAccepted bool
		if isAccepted, isStale = m.judgeReplies(&s); isAccepted {
			acceptedCount++
			continue
		}
		m.listSuccessors(s, func(next witnessState) {
			if !isVisited[next] {
				isVisited[next], pending = true, append(pending, next)
			}
		})
	}
	return len(isVisited), acceptedCount, isStale
}

func TestWitnessedReadReflectsEveryConfirmedEntryUnlessARuleIsOmitted(t *testing.T) {
	writes, move := []entryKind{writeEntry, writeEntry}, []entryKind{membershipEntry, membershipEntry}
	for name, test := range map[string]struct {
		scenario witnessModel
		defects  []func(*witnessModel)
	}{
		"writes": {witnessModel{entries: writes}, []func(*witnessModel){
			func(m *witnessModel) { m.ignoresAwaited = true }, func(m *witnessModel) { m.awaitsFromStart = true },
		}},
		"snapshots":            {scenario: witnessModel{entries: writes, usesJumps: true}},
		"a learner reads":      {witnessModel{entries: writes, reader: 3}, []func(*witnessModel){func(m *witnessModel) { m.countsLearner = true }}},
		"a witness restarts":   {witnessModel{entries: writes, faulty: 1, restarts: true}, []func(*witnessModel){func(m *witnessModel) { m.omitsWitnessFloor = true }}},
		"the reader restarts":  {witnessModel{entries: writes, restarts: true}, []func(*witnessModel){func(m *witnessModel) { m.omitsReaderFloor = true }}},
		"a witness is copied":  {witnessModel{entries: writes[:1], faulty: 1, isCopied: true}, []func(*witnessModel){func(m *witnessModel) { m.ignoresIncarnations = true }}},
		"the reader is copied": {witnessModel{entries: writes[:1], isCopied: true}, []func(*witnessModel){func(m *witnessModel) { m.ignoresIncarnations = true }}},
		"the reader diverges":  {witnessModel{entries: writes, diverges: true}, []func(*witnessModel){func(m *witnessModel) { m.reportsApplied = true }}},
		"a recovery":           {witnessModel{entries: writes[:1], faulty: 1, recovers: true}, []func(*witnessModel){func(m *witnessModel) { m.ignoresRecovery = true }}},
		"a split":              {witnessModel{entries: []entryKind{writeEntry, splitEntry}}, []func(*witnessModel){func(m *witnessModel) { m.ignoresSplit = true }}},
		"the reader leaves": {witnessModel{entries: move}, []func(*witnessModel){
			func(m *witnessModel) { m.ignoresMembership = true }, func(m *witnessModel) { m.ignoresLoggedMembership = true },
		}},
		"a write in a move": {scenario: witnessModel{entries: []entryKind{membershipEntry, writeEntry, membershipEntry}}},
		"the reader stays":  {scenario: witnessModel{entries: move, reader: 1}},
		"the reader joins":  {scenario: witnessModel{entries: move, reader: 3}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			stateCount, acceptedCount, isStale := test.scenario.searchStates()
			t.Logf("%d states, %d with an accepted answer", stateCount, acceptedCount)
			require.False(t, isStale)
			require.Positive(t, acceptedCount)
			for i, addDefect := range test.defects {
				defective := test.scenario
				addDefect(&defective)
				_, _, isStale := defective.searchStates()
				require.True(t, isStale, fmt.Sprint("defect ", i))
			}
		})
	}
}
