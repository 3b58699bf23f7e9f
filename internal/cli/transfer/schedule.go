package transfer

import (
	"context"
	"slices"
	"sync"
)

// scheduler decides which records of the batches in flight may be sent. Their final state is the same in any order, but a
// grant that passes a redaction or a revocation exposes text meanwhile. A router keeps the order within a request.
type scheduler struct {
	// mutex protects the other fields, and hasFailed, outcome and isDependentMembership in batches.
	mutex sync.Mutex
	// batches are in input order, and include all that are in flight.
	batches []*batch
	// updated is closed and replaced after each request.
	updated chan struct{}
}

func newScheduler() *scheduler { return &scheduler{updated: make(chan struct{})} }

// addBatch returns once current may be in flight.
func (s *scheduler) addBatch(ctx context.Context, current *batch) error {
	s.mutex.Lock()
	s.batches = slices.DeleteFunc(s.batches, (*batch).isCommitted)
	earlier := slices.Clone(s.batches)
	s.batches = append(s.batches, current)
	s.mutex.Unlock()
	for _, previous := range earlier {
		if !current.isOrdered && !previous.isOrdered {
			continue
		}
		select {
		case <-previous.committed:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	return nil
}

// updateBatch calls setOutcomes, which stores the result of a request of target, and returns its error.
func (s *scheduler) updateBatch(target *batch, setOutcomes func() error) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	err := setOutcomes()
	target.hasFailed = target.hasFailed || err != nil
	close(s.updated)
	s.updated = make(chan struct{})
	return err
}

// waitForRecords returns the records of target that may be sent, and none only if all have an outcome. ctx ends only the wait.
func (s *scheduler) waitForRecords(ctx context.Context, target *batch) ([]*record, error) {
	for target.hasPendingRecord() {
		ready, updated := s.listReadyRecords(target)
		if len(ready) > 0 {
			return ready, nil
		}
		select {
		case <-updated:
		case <-ctx.Done():
			return nil, ctx.Err()
		}
	}
	return nil, nil
}

// listReadyRecords returns the records of target that have no outcome and need not wait. They stay ready until they have one.
func (s *scheduler) listReadyRecords(target *batch) (ready []*record, updated <-chan struct{}) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	pending := pendingRecords{documents: batchIndex{}, beforeAdditions: batchIndex{}, beforeRemovals: batchIndex{}, memberships: batchIndex{}}
	for _, current := range s.batches[:slices.Index(s.batches, target)+1] {
		for i := range current.records {
			if next := &current.records[i]; next.outcome.Status == 0 && pending.addRecord(current, next) && current == target {
				ready = append(ready, next)
			}
		}
	}
	return ready, s.updated
}

// batchIndex maps a hash to the first batch that has such a record without an outcome, or to nil if such a record must wait.
type batchIndex map[uint64]*batch

func (x batchIndex) addHash(hash uint64, sender *batch) {
	if sender == nil || !x.hasHash(hash) {
		x[hash] = sender
	}
}

func (x batchIndex) hasHash(hash uint64) bool {
	_, found := x[hash]
	return found
}

// blocksBatch reports whether hash has a record that is not among the ready ones of current.
func (x batchIndex) blocksBatch(hash uint64, current *batch) bool {
	sender, found := x[hash]
	return found && sender != current
}

// pendingRecords indexes the records without an outcome that later ones must follow.
type pendingRecords struct {
	// documents has each documentHash. The other indexes have an orgHash.
	documents batchIndex
	// beforeAdditions has the waiting lines of documents, and each set_acl that a router may refuse with an edit.
	beforeAdditions batchIndex
	// beforeRemovals has the waiting lines that may hide a document from a user who then leaves a denied group.
	beforeRemovals batchIndex
	// memberships has those that follow a line of beforeAdditions, so that a router may refuse them. Either kind can revoke access.
	memberships batchIndex
	// hasFailure means that a request of one of their batches has failed.
	hasFailure bool
}

// addRecord takes the records in input order, and reports whether next is ready.
func (p *pendingRecords) addRecord(current *batch, next *record) (isReady bool) {
	org, isMembership := next.orgHash, next.isMemberAddition || next.isMemberRemoval
	isBlocked := p.documents.blocksBatch(next.documentHash, current) || p.memberships.blocksBatch(org, current) ||
		next.isMemberAddition && p.beforeAdditions.blocksBatch(org, current) || next.isMemberRemoval && p.beforeRemovals.blocksBatch(org, current)
	// A line that hides its document is safe in any order, but the lines that it passes count as superseded.
	p.hasFailure = p.hasFailure || current.hasFailed
	isReady = !isBlocked || p.hasFailure && next.hidesDocument
	var sender *batch
	if isReady {
		sender = current
	}
	next.isDependentMembership = next.isDependentMembership || isMembership && p.beforeAdditions.hasHash(org)
	if next.isDependentMembership {
		p.memberships.addHash(org, sender)
	} else if !isMembership && next.documentHash != 0 {
		if !isReady || next.isACL && p.documents.hasHash(next.documentHash) {
			p.beforeAdditions.addHash(org, sender)
		}
		if !isReady && !next.hasNoACL && !next.isAttributeUpdate {
			p.beforeRemovals.addHash(org, sender)
		}
		p.documents.addHash(next.documentHash, sender)
	}
	return isReady
}
