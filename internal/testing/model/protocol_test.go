package model

import "fmt"

// The organization spans two partitions. The home partition holds the route and the user's
// membership in a group. The other holds one document, which that group may read.
type partitionID uint8

const (
	homePartition partitionID = iota
	otherPartition
)

func (p partitionID) String() string { return [...]string{"home", "other"}[p] }

// A record is committed at most once in each partition. Committing a write acknowledges it.
type record uint8

const (
	removeMember record = iota
	editDocument
	deleteDocument
	gateRecord
	cutoverRecord
	rollbackRecord
	recordCount
)

func (r record) String() string {
	return [...]string{"the member removal", "the edit", "the delete", "the gate record", "the cutover route", "the rollback route"}[r]
}

// logIndex counts committed records. The new generation's snapshot is at index 0.
type logIndex int8

// changeLog is the committed log of a partition, which Raft never changes. A replica is any prefix
// of it, chosen anew for each read, which covers any number of replicas with any lag.
type changeLog struct {
	commitIndex logIndex
	indexes     [recordCount]logIndex // 0 if the record is absent
}

func (l *changeLog) hasRecord(r record, appliedIndex logIndex) bool {
	return l.indexes[r] != 0 && l.indexes[r] <= appliedIndex
}

// epoch is 0 at first, 1 after cutover and 2 after rollback.
type epoch uint8

const cutoverEpoch epoch = 1

func (e epoch) usesNewGeneration() bool { return e == cutoverEpoch }

func (l *changeLog) getEpoch(appliedIndex logIndex) epoch {
	return epoch(convertToBit(l.hasRecord(cutoverRecord, appliedIndex)) + convertToBit(l.hasRecord(rollbackRecord, appliedIndex)))
}

func convertToBit(value bool) uint8 {
	if value {
		return 1
	}
	return 0
}

type controllerStep uint8

const (
	verifying controllerStep = iota
	cuttingOver
	rollingBack
	finished
)

// deposedLeader still believes that it leads its partition.
type deposedLeader struct {
	exists      bool
	partition   partitionID
	commitIndex logIndex
}

type state struct {
	logs [2]changeLog
	// majorityPassedGate is whether the new generation's watermark has passed the gate record on a
	// majority of a partition's replicas.
	majorityPassedGate [2]bool
	controller         controllerStep
	deposed            deposedLeader
	queries            [2]query // one for each router
	// knownEpoch is the greatest epoch that was acknowledged or that an answer showed. Only the
	// properties read it.
	knownEpoch epoch
}

// protocol selects the mechanisms. The zero value is the design.
type protocol struct {
	omitsBarrier, omitsQuorumCheck, omitsGate, omitsGatePosition, omitsMembershipRecheck bool
	omitsRouteWait, letsEachPartitionRoute                                               bool
}

// transition is one atomic step. describe is called only for the steps of a counterexample.
type transition struct {
	next      state
	violation property
	describe  func() string
}

// stepper enumerates the transitions from one state.
type stepper struct {
	protocol
	current state
	visit   func(transition)
}

func (s *stepper) emit(next state, violation property, format string, arguments ...any) {
	next.recordInstant()
	s.visit(transition{next, violation, func() string { return fmt.Sprintf(format, arguments...) }})
}

func (s *stepper) enumerateTransitions() {
	s.commitRecord(homePartition, removeMember)
	s.commitRecord(otherPartition, deleteDocument)
	if s.current.logs[otherPartition].indexes[deleteDocument] == 0 {
		s.commitRecord(otherPartition, editDocument)
	}
	for partition := range partitionID(2) {
		s.advanceReplicas(partition)
	}
	s.advanceController()
	for router := range s.current.queries {
		s.advanceQuery(router)
	}
}

// commitRecord emits the commit of r, unless partition has it. It reports whether it has.
func (s *stepper) commitRecord(partition partitionID, r record) (wasCommitted bool) {
	next := s.current
	log := &next.logs[partition]
	if log.indexes[r] != 0 {
		return true
	}
	log.commitIndex++
	log.indexes[r] = log.commitIndex
	s.emit(next, "", "%s commits %s at index %d", partition, r, log.commitIndex)
	return false
}

func (s *stepper) advanceReplicas(partition partitionID) {
	log := &s.current.logs[partition]
	if next := s.current; log.indexes[gateRecord] != 0 && !next.majorityPassedGate[partition] {
		next.majorityPassedGate[partition] = true
		s.emit(next, "", "a majority of %s indexes past the gate record", partition)
	}
	if next := s.current; !next.deposed.exists {
		next.deposed = deposedLeader{true, partition, log.commitIndex}
		s.emit(next, "", "the leader of %s is deposed at index %d", partition, log.commitIndex)
	}
}

// advanceController delivers the record of the current step to the partitions in any order, and
// takes the next step once they have it.
func (s *stepper) advanceController() {
	next := s.current
	if next.controller == finished {
		return
	}
	delivered := gateRecord + record(next.controller)
	homeHasRecord, otherHasRecord := s.commitRecord(homePartition, delivered), s.commitRecord(otherPartition, delivered)
	next.controller++
	if s.current.controller != verifying {
		if homeHasRecord && otherHasRecord || s.omitsRouteWait {
			next.knownEpoch = max(next.knownEpoch, epoch(s.current.controller))
			s.emit(next, "", "the controller acknowledges %s", delivered)
		}
		return
	}
	isVerified := next.majorityPassedGate == [2]bool{true, true}
	if homeHasRecord && otherHasRecord && (isVerified || s.omitsGate) {
		s.emit(next, checkProperty(isVerified, majorityCanAnswer), "the control group commits the cutover")
	}
}

// listReadIndexes returns the results that a read barrier on partition can have now.
func (s *stepper) listReadIndexes(partition partitionID) []logIndex {
	if s.omitsBarrier {
		return []logIndex{0}
	}
	indexes := []logIndex{s.current.logs[partition].commitIndex}
	// A deposed leader's heartbeat round finds no quorum, so its barrier fails and is repeated.
	if deposed := s.current.deposed; deposed.exists && deposed.partition == partition && s.omitsQuorumCheck {
		indexes = append(indexes, deposed.commitIndex)
	}
	return indexes
}
