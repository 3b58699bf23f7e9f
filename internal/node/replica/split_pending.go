package replica

import (
	"slices"
	"sync"
	"time"

	"github.com/genswitch/genswitch/internal/base/fault"
	"github.com/genswitch/genswitch/internal/base/pb"
	"github.com/genswitch/genswitch/internal/node/replica/catalog"
	"github.com/genswitch/genswitch/internal/node/replica/store"
)

// Dividing the catalog and the indexes takes time for each document, so it follows the record of a split, on another goroutine. That holds
// the applyMutex of both sides, and so keeps out all but the change log. Ordinary writes meanwhile go to the store alone, and reach
// the catalog at the end. The replica's state has the new range, but no generations.

// maxDeferredBytes bounds the records that a pendingSplit retains. Later ones wait.
const maxDeferredBytes = 64 << 20

// pendingSplit is the unfinished part of a split on one side.
type pendingSplit struct {
	// finished is closed once the replica has its complete state.
	finished chan struct{}

	// mutex takes the place of the replica's applyMutex until isFinished. It guards the remaining fields.
	mutex      sync.Mutex
	isFinished bool
	updates    []store.Update
	// freeBytes is what remains of maxDeferredBytes.
	freeBytes int
}

// startPendingSplit requires the applyMutex of r, which finishSplit releases. hasErasedOrg means that the split's catalog has an erased
// organization at the start of the range. The result of a record can then depend on the catalog, so all wait.
func startPendingSplit(r *replica, interim state, hasErasedOrg bool) {
	pending := &pendingSplit{finished: make(chan struct{})}
	if !hasErasedOrg {
		pending.freeBytes = maxDeferredBytes
	}
	interim.generations = nil
	r.pendingSplit.Store(pending)
	r.state.Store(&interim)
}

// waitForSplit returns once no split is pending.
func (s *splitState) waitForSplit() {
	if pending := s.pendingSplit.Load(); pending != nil {
		<-pending.finished
	}
}

// lockForLog excludes all other users of stored. It does not wait for a pending split that isAdmitted accepts, and then returns that.
// Only the calls of the change log, which are serialized, may use it.
func lockForLog(r *replica, isAdmitted func(*pendingSplit) bool) (_ *pendingSplit, unlock func()) {
	if pending := r.pendingSplit.Load(); pending != nil {
		if pending.mutex.Lock(); !pending.isFinished && (isAdmitted == nil || isAdmitted(pending)) {
			return pending, pending.mutex.Unlock
		}
		pending.mutex.Unlock()
	}
	r.applyMutex.Lock()
	return nil, r.applyMutex.Unlock
}

// admitRecord accepts a record of byteCount that neither reads the catalog nor changes more than documents and memberships.
// The acknowledgement of a large text must wait for its indexing.
func (p *pendingSplit) admitRecord(record *pb.Record, byteCount int, current *state) bool {
	p.freeBytes -= byteCount
	return p.freeBytes > 0 && record.Split == nil && record.Cut == nil && record.Restore == nil && record.VerificationId == 0 &&
		record.Configuration.GetRevision() <= current.configuration.Revision && !slices.ContainsFunc(record.Operations, isErasure) &&
		!slices.ContainsFunc(record.Operations, hasLargeText)
}

// finishSplit publishes the catalog and the indexes of divided, with the writes since, and releases the applyMutex of r.
func finishSplit(r *replica, divided *state) {
	defer r.applyMutex.Unlock()
	pending := r.pendingSplit.Load()
	pending.mutex.Lock()
	defer pending.mutex.Unlock()
	next := *r.state.Load()
	next.catalog, next.indexes, next.generations, next.splitTime = divided.catalog, divided.indexes, divided.generations, time.Now()
	if fault.IsInjected(fault.DropSplitWrites) {
		pending.updates = nil
	}
	changedTexts := applyUpdates(next.catalog, pending.updates)
	for _, g := range next.indexes {
		g.NotifyChanges(changedTexts, next.clock)
	}
	r.state.Store(&next)
	pending.isFinished, pending.updates = true, nil
	r.pendingSplit.Store(nil)
	close(pending.finished)
}

func hasErasedOrg(documents *catalog.Catalog, orgHash uint64) bool {
	return slices.ContainsFunc(documents.GetOrgs(), func(org *catalog.Org) bool { return org.Hash == orgHash && org.IsErased() })
}
