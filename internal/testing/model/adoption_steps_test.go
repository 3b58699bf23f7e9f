package model

// This file models a Raft group that exchanges voters through joint memberships. A follower may learn any committed entry or
// membership at any time, so its membership can be ahead of its log. An append with its acknowledgement is one step. There are no
// restarts, old disks, snapshots or recoveries.

const maxReplicaCount, maxLogLength = 5, 4

type adoptionScenario struct {
	// memberships are the halves of each membership, by its number. Member 1 leads term 1 in membership 0.
	memberships                     [][2]memberSet
	replicaCount, maxTerm, maxIndex int8
	proposesWrites                  bool
	// delaysVotes makes each vote a step. Such a scenario has no reads.
	delaysVotes bool
}

// adoptionModel is a scenario, and the rules that the protocol omits.
type adoptionModel struct {
	adoptionScenario
	countsInLaterMembership, keepsVotes, freezesRemovedReplica bool
}

// raftEntry has the number of the membership that it establishes, or 0.
type raftEntry struct{ term, membership int8 }

type raftLog struct {
	entries [maxLogLength]raftEntry
	length  int8
}

func (l *raftLog) appendEntry(entry raftEntry) {
	l.entries[l.length] = entry
	l.length++
}

func (l *raftLog) copyPrefix(length int8) raftLog {
	prefix := raftLog{length: length}
	copy(prefix.entries[:], l.entries[:length])
	return prefix
}

func (l *raftLog) getTerm(index int8) int8 {
	if index == 0 {
		return 1
	}
	return l.entries[index-1].term
}

func (l *raftLog) countCommonEntries(other *raftLog) (count int8) {
	for count < min(l.length, other.length) && l.entries[count] == other.entries[count] {
		count++
	}
	return count
}

func (l *raftLog) findMembership(throughIndex int8) (number int8) {
	for _, entry := range l.entries[:throughIndex] {
		number = max(number, entry.membership)
	}
	return number
}

// findMembershipIndex returns 0 for the initial membership.
func (l *raftLog) findMembershipIndex(number int8) (index int8) {
	for l.findMembership(index) < number {
		index++
	}
	return index
}

func (l *raftLog) isBefore(other *raftLog) bool {
	term, otherTerm := l.getTerm(l.length), other.getTerm(other.length)
	return term < otherTerm || term == otherTerm && l.length < other.length
}

type raftReplica struct {
	log               raftLog
	term, commitIndex int8
	// membership is the least that a follower has. It may adopt any later one with its next step, unless isRemoved.
	membership int8
	// isRemoved means that the replica has learned of its removal, and stays for a pending split.
	isLeader, isRemoved, hasVoted bool
	// votes is 0 unless the replica is a candidate.
	votes memberSet
}

func (r *raftReplica) followTerm(term int8) {
	r.term, r.hasVoted, r.isLeader, r.votes = term, r.hasVoted && term == r.term, false, 0
	if !r.isRemoved {
		r.membership = r.log.findMembership(r.commitIndex)
	}
}

type groupState struct {
	replicas  [maxReplicaCount]raftReplica
	committed raftLog
	// wonTerms has a bit for each term.
	wonTerms        uint8
	hasRepeatedTerm bool
}

func newGroupState() (s groupState) {
	for member := range s.replicas {
		s.replicas[member] = raftReplica{term: 1, isLeader: member == 1}
	}
	return s
}

func (s *groupState) findLastAdoptable(replica *raftReplica) int8 {
	if replica.isLeader || replica.isRemoved {
		return replica.membership
	}
	return s.committed.findMembership(s.committed.length)
}

type adoptionStep struct {
	member   int8
	action   string
	argument int8
}

// stepAdder passes a copy of the state to change, which makes it a successor.
type stepAdder func(action string, argument int8, change func(next *groupState))

func (m *adoptionModel) selectReplicas(s *groupState, isSelected func(*raftReplica) bool) (members memberSet) {
	for member := range m.replicaCount {
		if isSelected(&s.replicas[member]) {
			members |= 1 << member
		}
	}
	return members
}

func (m *adoptionModel) hasQuorum(number int8, members memberSet) bool {
	return members.isQuorumOf(m.memberships[number])
}

func (m *adoptionModel) isVoter(number, member int8) bool {
	return (m.memberships[number][0] | m.memberships[number][1]).contains(member)
}

func (m *adoptionModel) isFormerVoter(number, member int8) bool {
	for earlier := range number {
		if m.isVoter(earlier, member) {
			return !m.isVoter(number, member)
		}
	}
	return false
}

func (m *adoptionModel) commitThrough(s *groupState, member, index int8) {
	replica := &s.replicas[member]
	replica.commitIndex = max(replica.commitIndex, index)
	for s.committed.length < replica.commitIndex {
		s.committed.appendEntry(replica.log.entries[s.committed.length])
	}
	for number := replica.membership; number <= replica.log.findMembership(replica.commitIndex); number++ {
		if !replica.isRemoved || !m.freezesRemovedReplica && m.isVoter(number, member) {
			replica.membership = number
		}
	}
}

func (m *adoptionModel) visitGroupSteps(current groupState, visit func(adoptionStep, groupState)) {
	var next groupState
	for member := range m.replicaCount {
		addStep := func(action string, argument int8, change func(*groupState)) {
			next = current
			change(&next)
			visit(adoptionStep{member, action, argument}, next)
		}
		if current.replicas[member].isLeader {
			m.addProposals(&current, member, addStep)
			m.addReplication(&current, member, addStep)
		} else {
			m.addFollowerSteps(&current, member, addStep)
		}
		if m.delaysVotes {
			m.addCandidacies(&current, member, addStep)
			m.addVotes(&current, member, addStep)
		}
	}
}

// addProposals changes the membership only once the previous change and an entry of the leader's term are committed. A leader never removes itself.
func (m *adoptionModel) addProposals(s *groupState, member int8, addStep stepAdder) {
	leader := &s.replicas[member]
	if leader.log.length >= m.maxIndex {
		return
	}
	addProposal := func(action string, number int8) {
		addStep(action, leader.log.length+1, func(next *groupState) { next.replicas[member].log.appendEntry(raftEntry{leader.term, number}) })
	}
	if m.proposesWrites {
		addProposal("proposes a write at", 0)
	}
	number := leader.log.findMembership(leader.log.length) + 1
	isSettled := leader.log.findMembership(leader.commitIndex) == number-1 && leader.log.getTerm(leader.commitIndex) == leader.term
	if int(number) < len(m.memberships) && isSettled && m.isVoter(number, member) {
		addProposal("proposes a membership at", number)
	}
}

func (m *adoptionModel) addReplication(s *groupState, member int8, addStep stepAdder) {
	leader := &s.replicas[member]
	for peer := range m.replicaCount {
		follower := &s.replicas[peer]
		index := follower.log.countCommonEntries(&leader.log) + 1
		if peer == member || follower.term > leader.term || index <= follower.commitIndex || index > leader.log.length {
			continue
		}
		// The append of a membership carries the commit of the previous one.
		committedMembership := max(leader.log.findMembership(index)-1, 0)
		if !m.isFormerVoter(committedMembership, peer) {
			addStep("appends an entry to", peer, func(next *groupState) {
				next.replicas[peer].followTerm(leader.term)
				next.replicas[peer].log = leader.log.copyPrefix(index)
				m.commitThrough(next, peer, leader.log.findMembershipIndex(committedMembership))
			})
		}
	}
	for index := leader.commitIndex + 1; index <= leader.log.length; index++ {
		holders := m.selectReplicas(s, func(r *raftReplica) bool {
			return r.term == leader.term && r.log.countCommonEntries(&leader.log) >= index
		})
		if leader.log.getTerm(index) == leader.term && m.hasQuorum(leader.membership, holders) {
			addStep("commits", index, func(next *groupState) { m.commitThrough(next, member, index) })
		}
	}
}

func (m *adoptionModel) addFollowerSteps(s *groupState, member int8, addStep stepAdder) {
	follower := &s.replicas[member]
	for index := follower.commitIndex + 1; index <= follower.log.countCommonEntries(&s.committed); index++ {
		addStep("learns the commit of", index, func(next *groupState) {
			next.replicas[member].followTerm(follower.term)
			m.commitThrough(next, member, index)
		})
	}
	if last := s.findLastAdoptable(follower); m.isVoter(follower.membership, member) && !m.isVoter(last, member) {
		addStep("learns of its removal by membership", last, func(next *groupState) { next.replicas[member].isRemoved, next.replicas[member].votes = true, 0 })
	}
}

func (m *adoptionModel) addCandidacies(s *groupState, member int8, addStep stepAdder) {
	replica := &s.replicas[member]
	for number := replica.membership; number <= s.findLastAdoptable(replica); number++ {
		if !m.isVoter(number, member) {
			continue
		}
		if replica.term < m.maxTerm {
			addStep("campaigns in membership", number, func(next *groupState) {
				candidate := &next.replicas[member]
				candidate.followTerm(replica.term + 1)
				candidate.membership, candidate.hasVoted, candidate.votes = number, true, 1<<member
			})
		}
		if replica.votes != 0 && number > replica.membership {
			addStep("adopts membership", number, func(next *groupState) {
				if next.replicas[member].membership = number; !m.keepsVotes {
					next.replicas[member].followTerm(replica.term)
				}
			})
		}
	}
}

func (m *adoptionModel) addVotes(s *groupState, member int8, addStep stepAdder) {
	candidate := &s.replicas[member]
	if candidate.votes == 0 {
		return
	}
	for peer := range m.replicaCount {
		voter := &s.replicas[peer]
		hasVote := voter.term < candidate.term || voter.term == candidate.term && !voter.hasVoted
		if hasVote && m.isVoter(candidate.membership, peer) && !candidate.log.isBefore(&voter.log) {
			addStep("gets the vote of", peer, func(next *groupState) {
				next.replicas[peer].followTerm(candidate.term)
				next.replicas[peer].hasVoted = true
				next.replicas[member].votes |= 1 << peer
			})
		}
	}
	if m.hasQuorum(candidate.membership, candidate.votes) {
		addStep("wins term", candidate.term, func(next *groupState) {
			next.replicas[member].isLeader, next.replicas[member].votes = true, 0
			next.replicas[member].log.appendEntry(raftEntry{term: candidate.term})
			next.hasRepeatedTerm, next.wonTerms = s.wonTerms&(1<<candidate.term) != 0, s.wonTerms|1<<candidate.term
		})
	}
}
