package query

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/genswitch/genswitch/internal/balance"
	"github.com/genswitch/genswitch/internal/base/apierror"
	"github.com/genswitch/genswitch/internal/base/pb"
	"github.com/genswitch/genswitch/internal/load/pressure"
)

const (
	timeSlice = 2 * time.Millisecond
	// A search that has used longSearchTime is long, and so are the others of its organization meanwhile.
	longSearchTime = 20 * time.Millisecond
	// maxSlotWait bounds the wait for the first time slice. Only a long search waits for its organization's queue again.
	maxSlotWait = 500 * time.Millisecond
	// No surplus slice starts within staleViewLifetime of a stale view.
	staleViewLifetime = time.Second
	// maxTicketsPerCore bounds an organization's searches.
	maxTicketsPerCore = 128
)

var errNoSlot = apierror.New(apierror.Overloaded, "the node has no capacity for further queries")

// scheduler shares the cores among organizations by the time that their searches use. A free slot goes to the organization that
// has used the least, and within it to the first search of its queue. Searches give their slots back after each time slice, but go
// to the end of that queue only after each longSearchTime. Otherwise one of ten slices would wait for the queue ten times.
//
// Searches do not block, and Go polls the network only if a thread is idle, or after 10 ms. So a slice is surplus if its
// organization, or all long searches, have three quarters of the threads in slices that are not. It starts only after a poll,
// and not while indexing lags: its workers have a low priority, so they need the cores that searches leave.
type scheduler struct {
	coreCount int
	isPaging  func() bool
	// waitForPoll is pressure.WaitForPoll.
	waitForPoll func()

	// mutex guards the fields below, and those of orgShare.
	mutex sync.Mutex
	// orgs holds the organizations that have a ticket, and waiting those of them that have a waiter.
	orgs                    map[string]*orgShare
	waiting                 []*orgShare
	runningCount, longCount int
	// longSurplusCount is the surplus part of longCount.
	longSurplusCount int
	// virtualTime is the greatest usedTime with which an organization got a slot. A new one starts there, so idleness earns no credit.
	virtualTime time.Duration
	meter       balance.LoadMeter
	// staleTime is when a search last found an index that lagged.
	staleTime time.Time
}

type orgShare struct {
	name                      string
	usedTime                  time.Duration
	ticketCount, runningCount int
	// longTicketCount counts the tickets that have used longSearchTime.
	longTicketCount int
	// surplusCount is the surplus part of runningCount.
	surplusCount int
	waiters      []*ticket
}

// ticket is one goroutine's claim on a slot.
type ticket struct {
	scheduler *scheduler
	org       *orgShare
	usedTime  time.Duration
	// sliceStart follows grantTime by the wait for a poll.
	creationTime, grantTime, sliceStart time.Time
	isStarted, isRunning                bool
	// isLongSlice means that the running slice counts toward longCount.
	isLongSlice, isSurplusSlice bool
	// granted receives when a ticket that had to wait is running.
	granted chan struct{}
}

func newScheduler(coreCount int, isPaging func() bool) *scheduler {
	return &scheduler{coreCount: coreCount, isPaging: isPaging, waitForPoll: pressure.WaitForPoll, orgs: map[string]*orgShare{}}
}

// buildReport returns the node's load, for a reply to org.
func (s *scheduler) buildReport(org string) *pb.NodeReport {
	now := time.Now()
	s.mutex.Lock()
	load, orgLoad := s.meter.GetLoad(now), s.meter.GetOrgLoad(org, now)
	s.mutex.Unlock()
	return &pb.NodeReport{Load: float32(load), OrgLoad: float32(orgLoad), CoreCount: uint32(s.coreCount), IsPaging: s.isPaging()}
}

func (s *scheduler) recordStaleView() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.staleTime = time.Now()
}

// acquireSlot returns a running ticket, or fails with Overloaded within maxSlotWait.
func (s *scheduler) acquireSlot(ctx context.Context, org string) (*ticket, error) {
	s.mutex.Lock()
	t := s.newTicketLocked(org)
	mayWait := t.org.ticketCount <= maxTicketsPerCore*s.coreCount
	isRunning := mayWait && s.requestSlotLocked(t, len(t.org.waiters))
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
	t.delaySurplusSlice()
	return t, nil
}

// tryAcquireSlot returns a running ticket if that takes a slot from no search, and otherwise nil.
func (s *scheduler) tryAcquireSlot(org string) *ticket {
	s.mutex.Lock()
	t := s.newTicketLocked(org)
	isRunning := len(s.waiting) == 0 && s.requestSlotLocked(t, len(t.org.waiters))
	s.mutex.Unlock()
	if !isRunning || t.isSurplusSlice {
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
	return &ticket{scheduler: s, org: org, creationTime: time.Now()}
}

// requestSlotLocked queues t at index. If it returns false, t.granted receives later.
func (s *scheduler) requestSlotLocked(t *ticket, index int) (isRunning bool) {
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
	threadCount := s.coreCount
	if s.isPaging() {
		threadCount *= pressure.PagingConcurrencyFactor
	}
	slotCount, shareCount := threadCount+max(1, threadCount/4), max(1, threadCount*3/4)
	// Neither one organization nor all long searches get the last slot.
	maxCount := slotCount - 1
	if len(s.waiting) > 0 && time.Since(s.staleTime) < staleViewLifetime {
		maxCount = shareCount
	}
	canRun := func(t *ticket) bool {
		// Started searches hold their buffers while they wait. Those that are not long precede all others, and so are few too.
		return (t.isStarted || t.org.longTicketCount < slotCount) && (t.org.longTicketCount == 0 || s.longCount < maxCount)
	}
	for s.runningCount < slotCount {
		var next *ticket
		for _, org := range s.waiting {
			if org.runningCount < maxCount && (next == nil || org.usedTime < next.org.usedTime) {
				if index := slices.IndexFunc(org.waiters, canRun); index >= 0 {
					next = org.waiters[index]
				}
			}
		}
		if next == nil {
			return
		}
		next.isSurplusSlice = next.org.runningCount-next.org.surplusCount >= shareCount ||
			next.org.longTicketCount > 0 && s.longCount-s.longSurplusCount >= shareCount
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
	t.isStarted = true
	// An organization that a limit has held back may be ahead of the others by one slice at most.
	t.org.usedTime = max(t.org.usedTime, s.virtualTime-timeSlice)
	s.virtualTime = max(s.virtualTime, t.org.usedTime)
	t.isRunning, t.isLongSlice, t.grantTime = true, t.org.longTicketCount > 0, time.Now()
	t.sliceStart = t.grantTime
	if s.countRunningLocked(t, 1); t.granted != nil {
		t.granted <- struct{}{}
	}
}

func (s *scheduler) endSliceLocked(t *ticket) {
	s.countRunningLocked(t, -1)
	elapsed, wasLong := time.Since(t.sliceStart), t.isLong()
	t.isRunning, t.usedTime, t.org.usedTime = false, t.usedTime+elapsed, t.org.usedTime+elapsed
	endTime := t.sliceStart.Add(elapsed)
	s.meter.RecordRunTime(t.org.name, endTime.Sub(t.grantTime), endTime)
	if t.isLong() && !wasLong {
		t.org.longTicketCount++
	}
}

func (s *scheduler) countRunningLocked(t *ticket, delta int) {
	s.runningCount += delta
	if t.org.runningCount += delta; t.isLongSlice {
		s.longCount += delta
	}
	if t.isSurplusSlice {
		if t.org.surplusCount += delta; t.isLongSlice {
			s.longSurplusCount += delta
		}
	}
}

// delaySurplusSlice follows the grant of a slot.
func (t *ticket) delaySurplusSlice() {
	if t.isSurplusSlice {
		t.scheduler.waitForPoll()
		t.sliceStart = time.Now()
	}
}

// getWaitTime returns how long a running ticket has waited for slots, or 0 if t is nil.
func (t *ticket) getWaitTime() time.Duration {
	if t == nil {
		return 0
	}
	return t.sliceStart.Sub(t.creationTime) - t.usedTime
}

func (t *ticket) isLong() bool { return t.usedTime >= longSearchTime }

func (t *ticket) isSliceOver() bool { return time.Since(t.sliceStart) >= timeSlice }

// yieldSlot ends the time slice and waits for the next one. It fails only if ctx ends.
func (t *ticket) yieldSlot(ctx context.Context) error {
	s := t.scheduler
	s.mutex.Lock()
	turnCount, index := t.usedTime/longSearchTime, 0
	if s.endSliceLocked(t); t.usedTime/longSearchTime > turnCount {
		index = len(t.org.waiters)
	}
	isRunning := s.requestSlotLocked(t, index)
	s.mutex.Unlock()
	if !isRunning {
		select {
		case <-t.granted:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	t.delaySurplusSlice()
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
	if t.isLong() {
		t.org.longTicketCount--
	}
	s.meter.CountSearches(-1)
	if t.org.ticketCount--; t.org.ticketCount == 0 {
		delete(s.orgs, t.org.name)
	}
	s.grantSlotsLocked()
}
