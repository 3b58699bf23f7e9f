package model

// property names a safety property.
type property string

const (
	noLeak            property = "a hit was current and readable at some instant of the query"
	freshIsComplete   property = "a fresh answer omits only what was unreadable at some instant of the query"
	staleIsRecent     property = "after an acknowledged cutover, a stale answer omits nothing written before the gate"
	oneGeneration     property = "all parts of an answer come from one generation"
	noEarlierRoute    property = "no query uses a route older than one acknowledged or shown before it started"
	majorityCanAnswer property = "at cutover, a majority of each partition has the new generation"
)

func checkProperty(holds bool, p property) property {
	if holds {
		return ""
	}
	return p
}

// outcome is what an answer says about the document.
type outcome uint8

const (
	noHit outcome = iota
	originalHit
	editedHit
)

func getOutcome(isMember bool, log *changeLog, appliedIndex logIndex) outcome {
	if !isMember || log.hasRecord(deleteDocument, appliedIndex) {
		return noHit
	}
	return originalHit + outcome(convertToBit(log.hasRecord(editDocument, appliedIndex)))
}

// A query reads three times: the route and the membership at home, the document in the other
// partition, and the membership again. Each read is two steps: the barrier, and the view.
type queryStep uint8

const (
	notStarted queryStep = iota
	readingRoute
	readingDocument
	recheckingMembership
	answered
)

type query struct {
	step          queryStep
	passedBarrier bool
	readIndex     logIndex
	epoch         epoch
	isMember      bool
	outcome       outcome
	isStale       bool

	// The other fields are read only by the properties.
	startEpoch          epoch
	startedAfterCutover bool
	// trueOutcomes has a bit for each outcome that was the truth at some instant since the start.
	trueOutcomes uint8
	// isMixed and omitsOldWrite describe the read of the document.
	isMixed, omitsOldWrite bool
}

func (s *state) recordInstant() {
	other := &s.logs[otherPartition]
	truth := getOutcome(s.logs[homePartition].indexes[removeMember] == 0, other, other.commitIndex)
	for i := range s.queries {
		if q := &s.queries[i]; q.step != notStarted && q.step != answered {
			q.trueOutcomes |= 1 << truth
		}
	}
}

func (s *stepper) advanceQuery(router int) {
	next := s.current
	q := &next.queries[router]
	partition := partitionID(convertToBit(q.step == readingDocument))
	switch {
	case q.step == answered:
	case q.step == notStarted:
		// A query changes nothing that another reads, and a property relates two queries only if one
		// ends before the other starts. So overlapping them would add states but no behavior.
		if router == 0 || next.queries[0].step == answered {
			*q = query{step: readingRoute, startEpoch: next.knownEpoch, startedAfterCutover: next.controller > cuttingOver}
			s.emit(next, "", "router %d starts a query", router)
		}
	case !q.passedBarrier:
		for _, q.readIndex = range s.listReadIndexes(partition) {
			q.passedBarrier = true
			s.emit(next, "", "router %d gets read index %d from %s", router, q.readIndex, partition)
		}
	default:
		readIndex := q.readIndex
		q.passedBarrier, q.readIndex = false, 0
		readView := [...]func(*stepper, state, int, logIndex){
			readingRoute: (*stepper).readRoute, readingDocument: (*stepper).readDocument, recheckingMembership: (*stepper).recheckMembership,
		}[q.step]
		for appliedIndex := readIndex; appliedIndex <= next.logs[partition].commitIndex; appliedIndex++ {
			readView(s, next, router, appliedIndex)
		}
	}
}

func (s *stepper) readRoute(next state, router int, appliedIndex logIndex) {
	q, log := &next.queries[router], &next.logs[homePartition]
	q.step, q.epoch, q.isMember = readingDocument, log.getEpoch(appliedIndex), !log.hasRecord(removeMember, appliedIndex)
	s.emit(next, "", "router %d reads epoch %d and isMember=%t at index %d of home", router, q.epoch, q.isMember, appliedIndex)
}

// readDocument reads a replica whose generation has any watermark up to appliedIndex. The
// generation proposes the document only if it has indexed its current text, and the catalog decides.
func (s *stepper) readDocument(next state, router int, appliedIndex logIndex) {
	q, log := &next.queries[router], &next.logs[otherPartition]
	usesNewGeneration := q.epoch.usesNewGeneration()
	if s.letsEachPartitionRoute {
		usesNewGeneration = log.getEpoch(appliedIndex).usesNewGeneration()
	}
	q.step, q.isMixed = recheckingMembership, usesNewGeneration != q.epoch.usesNewGeneration()
	// A replica knows the gate's position once it has applied the route, and refuses below it.
	minimumWatermark := logIndex(0)
	if usesNewGeneration && log.hasRecord(cutoverRecord, appliedIndex) && !s.omitsGatePosition {
		minimumWatermark = log.indexes[gateRecord]
	}
	for watermark := minimumWatermark; watermark <= appliedIndex; watermark++ {
		q.outcome = getOutcome(q.isMember, log, appliedIndex)
		q.isStale = log.hasRecord(editDocument, appliedIndex) && !log.hasRecord(editDocument, watermark)
		q.omitsOldWrite = q.isStale && q.outcome != noHit && usesNewGeneration && log.hasRecord(editDocument, log.indexes[gateRecord])
		if q.isStale {
			q.outcome = noHit
		}
		s.emit(next, "", "router %d reads the document at index %d and watermark %d of other", router, appliedIndex, watermark)
	}
}

func (s *stepper) recheckMembership(next state, router int, appliedIndex logIndex) {
	q := &next.queries[router]
	if q.isMember && next.logs[homePartition].hasRecord(removeMember, appliedIndex) && !s.omitsMembershipRecheck {
		*q = query{step: readingRoute, startEpoch: q.startEpoch, startedAfterCutover: q.startedAfterCutover, trueOutcomes: q.trueOutcomes}
		s.emit(next, "", "router %d restarts its query", router)
		return
	}
	answer := *q
	*q, next.knownEpoch = query{step: answered}, max(next.knownEpoch, q.epoch)
	s.emit(next, answer.findViolation(), "router %d answers with %s in epoch %d, stale=%t",
		router, [...]string{"no hit", "the original text", "the edited text"}[answer.outcome], answer.epoch, answer.isStale)
}

func (q *query) findViolation() property {
	wasTrue := q.trueOutcomes&(1<<q.outcome) != 0
	switch {
	case !wasTrue && q.outcome != noHit:
		return noLeak
	case !wasTrue && !q.isStale:
		return freshIsComplete
	case q.isMixed:
		return oneGeneration
	case q.epoch < q.startEpoch:
		return noEarlierRoute
	default:
		return checkProperty(!q.omitsOldWrite || !q.startedAfterCutover, staleIsRecent)
	}
}
