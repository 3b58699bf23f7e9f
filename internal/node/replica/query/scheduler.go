package query

import (
	"context"
	"slices"
	"sort"
	"sync"
	"time"

	"github.com/genswitch/genswitch/internal/balance"
	"github.com/genswitch/genswitch/internal/base/apierror"
	"github.com/genswitch/genswitch/internal/base/pb"
	"github.com/genswitch/genswitch/internal/load/pressure"
)

const (
	timeSlice = 2 * time.Millisecond
	// A search yields to later ones of its organization until it has taken slowdownFactor times as long as it has run.
	slowdownFactor = 4
	// Until a long query is that old, its factor is 1: it can still be on time, but can afford to wait less than short ones.
	maxUrgentAge = 100 * time.Millisecond
	// maxSlotWait bounds the wait for the first time slice.
	maxSlotWait = 500 * time.Millisecond
	// maxTicketsPerCore bounds an organization's searches.
	maxTicketsPerCore = 128
	// maxBlockedPerCore bounds the threads that wait for the disk without a slot.
	maxBlockedPerCore = 8
)

var errNoSlot = apierror.New(apierror.Overloaded, "the node has no capacity for further queries")

// scheduler shares the cores among organizations by the time that their searches use. After each time slice, a search gives its slot
// back. A free slot goes to the organization that has used the least, and within it to the search with the earliest dueTime.
//
// A long query is due only at the end of maxSlotWait, and that wait does not count once it has started. Few such queries take half
// of all search time, so an overload refuses those, and the others neither wait nor fail. journal/search-scheduling.md has the measurements.
type scheduler struct {
	coreCount int
	isPaging  func() bool

	// mutex guards the fields below, and those of orgShare.
	mutex sync.Mutex
	// orgs holds the organizations that have a ticket, and waiting those of them that have a waiter.
	orgs                       map[string]*orgShare
	waiting                    []*orgShare
	runningCount, blockedCount int
	// virtualTime is the greatest usedTime with which an organization got a slot. A new one starts there, so idleness earns no credit.
	virtualTime time.Duration
	meter       balance.LoadMeter
}

type orgShare struct {
	name     string
	usedTime time.Duration
	// startedCount counts the tickets that have had a slice.
	ticketCount, startedCount, runningCount int
	// waiters is sorted by dueTime.
	waiters []*ticket
}

// ticket is one goroutine's claim on a slot.
type ticket struct {
	scheduler                         *scheduler
	org                               *orgShare
	usedTime                          time.Duration
	creationTime, dueTime, sliceStart time.Time
	isLongQuery, isStarted, isRunning bool
	// granted receives when a ticket that had to wait is running.
	granted chan struct{}
}

func newScheduler(coreCount int, isPaging func() bool) *scheduler {
	return &scheduler{coreCount: coreCount, isPaging: isPaging, orgs: map[string]*orgShare{}}
}

// buildReport returns the node's load, for a reply to org.
func (s *scheduler) buildReport(org string) *pb.NodeReport {
	now := time.Now()
	s.mutex.Lock()
	load, orgLoad := s.meter.GetLoad(now), s.meter.GetOrgLoad(org, now)
	s.mutex.Unlock()
	return &pb.NodeReport{Load: float32(load), OrgLoad: float32(orgLoad), CoreCount: uint32(s.coreCount), IsPaging: s.isPaging()}
}

// acquireSlot returns a running ticket, or fails with Overloaded within maxSlotWait.
func (s *scheduler) acquireSlot(ctx context.Context, org string, isLongQuery bool) (*ticket, error) {
	s.mutex.Lock()
	t := s.newTicketLocked(org)
	if t.isLongQuery = isLongQuery; isLongQuery {
		t.dueTime = t.dueTime.Add(maxSlotWait)
	}
	mayWait := t.org.ticketCount <= maxTicketsPerCore*s.coreCount
	isRunning := mayWait && s.requestSlotLocked(t)
	s.mutex.Unlock()
	if mayWait && !isRunning {
		select {
		case <-t.granted:
			isRunning = true
		case <-time.After(maxSlotWait):
		case <-ctx.Done():
		}
	}
	if !isRunning {
		t.release()
		return nil, errNoSlot
	}
	return t, nil
}

// tryAcquireSlot returns a running ticket if over spareCount cores have no search, and otherwise nil.
func (s *scheduler) tryAcquireSlot(org string, spareCount int) *ticket {
	s.mutex.Lock()
	t := s.newTicketLocked(org)
	isRunning := len(s.waiting) == 0 && s.runningCount+spareCount < s.coreCount && s.requestSlotLocked(t)
	s.mutex.Unlock()
	if !isRunning {
		t.release()
		return nil
	}
	return t
}

func (s *scheduler) newTicketLocked(name string) *ticket {
	org := s.orgs[name]
	if org == nil {
		org = &orgShare{name: name, usedTime: s.virtualTime}
		s.orgs[name] = org
	}
	org.ticketCount++
	s.meter.CountSearches(1)
	now := time.Now()
	return &ticket{scheduler: s, org: org, creationTime: now, dueTime: now}
}

// requestSlotLocked queues t. If it returns false, t.granted receives later.
func (s *scheduler) requestSlotLocked(t *ticket) (isRunning bool) {
	index := sort.Search(len(t.org.waiters), func(i int) bool { return t.org.waiters[i].dueTime.After(t.dueTime) })
	if t.org.waiters = slices.Insert(t.org.waiters, index, t); len(t.org.waiters) == 1 {
		s.waiting = append(s.waiting, t.org)
	}
	t.granted = nil
	if s.grantSlotsLocked(); !t.isRunning {
		t.granted = make(chan struct{}, 1)
	}
	return t.isRunning
}

// grantSlotsLocked starts waiters while slots are free.
func (s *scheduler) grantSlotsLocked() {
	orgSlotCount := s.coreCount
	if s.isPaging() {
		orgSlotCount *= pressure.PagingConcurrencyFactor
	}
	// Started searches hold their buffers while they wait. Long queries leave half of those to the others.
	canRun := func(t *ticket) bool {
		return t.isStarted || t.org.startedCount < orgSlotCount || !t.isLongQuery && t.org.startedCount < 2*orgSlotCount
	}
	// One organization leaves a slot to the others.
	for s.runningCount <= orgSlotCount {
		var next *ticket
		for _, org := range s.waiting {
			if org.runningCount < orgSlotCount && (next == nil || org.usedTime < next.org.usedTime) {
				if index := slices.IndexFunc(org.waiters, canRun); index >= 0 {
					next = org.waiters[index]
				}
			}
		}
		if next == nil {
			return
		}
		s.startSliceLocked(next)
	}
}

func (s *scheduler) removeWaiterLocked(t *ticket) {
	index := slices.Index(t.org.waiters, t)
	if index < 0 {
		return
	}
	if t.org.waiters = slices.Delete(t.org.waiters, index, index+1); len(t.org.waiters) == 0 {
		s.waiting = slices.DeleteFunc(s.waiting, func(org *orgShare) bool { return org == t.org })
	}
}

func (s *scheduler) startSliceLocked(t *ticket) {
	s.removeWaiterLocked(t)
	if !t.isStarted {
		t.isStarted = true
		if t.org.startedCount++; t.isLongQuery {
			t.dueTime = time.Now()
		}
	}
	// An organization that a limit has held back may be ahead of the others by one slice at most.
	t.org.usedTime = max(t.org.usedTime, s.virtualTime-timeSlice)
	s.virtualTime = max(s.virtualTime, t.org.usedTime)
	t.isRunning, t.sliceStart = true, time.Now()
	s.runningCount++
	if t.org.runningCount++; t.granted != nil {
		t.granted <- struct{}{}
	}
}

func (s *scheduler) endSliceLocked(t *ticket) {
	s.runningCount--
	t.org.runningCount--
	elapsed := time.Since(t.sliceStart)
	t.isRunning, t.usedTime, t.org.usedTime = false, t.usedTime+elapsed, t.org.usedTime+elapsed
	if t.dueTime = t.dueTime.Add(elapsed); !t.isLongQuery || time.Since(t.creationTime) > maxUrgentAge {
		t.dueTime = t.dueTime.Add((slowdownFactor - 1) * elapsed)
	}
	s.meter.RecordRunTime(t.org.name, elapsed, t.sliceStart.Add(elapsed))
}

// getWaitTime returns how long a running ticket has waited for slots, or 0 if t is nil.
func (t *ticket) getWaitTime() time.Duration {
	if t == nil {
		return 0
	}
	return t.sliceStart.Sub(t.creationTime) - t.usedTime
}

func (t *ticket) isSliceOver() bool { return time.Since(t.sliceStart) >= timeSlice }

// yieldSlot ends the time slice and waits for the next one. It fails only if ctx ends.
func (t *ticket) yieldSlot(ctx context.Context) error {
	s := t.scheduler
	s.mutex.Lock()
	s.endSliceLocked(t)
	return t.resumeAndUnlock(ctx)
}

// runWithoutSlot calls wait, which blocks on the disk, and lets another search use the slot meanwhile. The ticket must hold
// no buffers of a search. It fails only if ctx ends.
func (t *ticket) runWithoutSlot(ctx context.Context, wait func()) error {
	s := t.scheduler
	s.mutex.Lock()
	if s.blockedCount >= maxBlockedPerCore*s.coreCount {
		s.mutex.Unlock()
		wait()
		return ctx.Err()
	}
	s.endSliceLocked(t)
	s.blockedCount, t.org.startedCount = s.blockedCount+1, t.org.startedCount-1
	s.grantSlotsLocked()
	s.mutex.Unlock()
	start := time.Now()
	wait()
	s.mutex.Lock()
	// That time is no wait for a slot.
	s.blockedCount, t.org.startedCount, t.creationTime = s.blockedCount-1, t.org.startedCount+1, t.creationTime.Add(time.Since(start))
	return t.resumeAndUnlock(ctx)
}

// resumeAndUnlock waits for the next time slice.
func (t *ticket) resumeAndUnlock(ctx context.Context) error {
	isRunning := t.scheduler.requestSlotLocked(t)
	t.scheduler.mutex.Unlock()
	if !isRunning {
		select {
		case <-t.granted:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	return ctx.Err()
}

// release ends the ticket, whether it runs or waits. It must be called once.
func (t *ticket) release() {
	s := t.scheduler
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if t.isRunning {
		s.endSliceLocked(t)
	} else {
		s.removeWaiterLocked(t)
	}
	if t.isStarted {
		t.org.startedCount--
	}
	s.meter.CountSearches(-1)
	if t.org.ticketCount--; t.org.ticketCount == 0 {
		delete(s.orgs, t.org.name)
	}
	s.grantSlotsLocked()
}
