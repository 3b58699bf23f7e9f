package query

import (
	"cmp"
	"context"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/genswitch/genswitch/internal/balance"
	"github.com/genswitch/genswitch/internal/base/apierror"
	"github.com/genswitch/genswitch/internal/base/document"
	"github.com/genswitch/genswitch/internal/base/pb"
	"github.com/genswitch/genswitch/internal/cluster/transport"
	"github.com/genswitch/genswitch/internal/engine/parser"
	"github.com/genswitch/genswitch/internal/load/admission"
	"github.com/genswitch/genswitch/internal/node/replica/catalog"
	"github.com/genswitch/genswitch/internal/node/replica/generation/composite"
)

// maxHedgeTime bounds the work that hedging duplicates.
const maxHedgeTime = 100 * time.Millisecond

// call is one request on one or more partitions.
type call struct {
	*Server
	ctx     context.Context
	request *pb.SearchRequest
	isHedge bool
	// tracksWrites leaves the dependencies to rankDocuments, which may find that a page has none among the recent writes.
	tracksWrites bool
	// reads, replicas, views and timings are parallel.
	reads    []*pb.PartitionRead
	replicas []Replica
	views    []view
	timings  []*pb.PartitionTimings

	nextTask  atomic.Int64
	pageBytes atomic.Int64
	// reply covers pageBytes, and candidateBytes of sort keys and of answers from the cache, which do not count toward a page.
	candidateBytes atomic.Int64
	reply          *admission.Reservation
	helpers        errgroup.Group
	helperCount    atomic.Int64
}

// worker runs tasks of a call, one for each partition, in one slot.
type worker struct {
	*call
	runTask func(w *worker, index int) error
	// ticket and query are nil until a task misses the cache.
	ticket *ticket
	query  *parser.Query
	// generationID is that of the scheme of query.
	generationID uint64
	// statistics are those that the last task has collected.
	statistics *pb.Statistics
	// lookupBytes is the size of the term tables of the last task. lookupMemory covers them, unless they are small.
	lookupBytes  int64
	lookupMemory *admission.Ticket
}

// runTasks calls runTask for each partition. Short tasks all run on the calling goroutine, since waking another thread
// would cost more than they do.
func (c *call) runTasks(runTask func(w *worker, index int) error) error {
	err := (&worker{call: c, runTask: runTask}).runRemainingTasks()
	return cmp.Or(err, c.helpers.Wait())
}

func (w *worker) runRemainingTasks() (err error) {
	defer func() {
		w.releaseLookup()
		if w.nextTask.Store(int64(len(w.reads))); w.ticket != nil {
			w.ticket.release()
			w.config.Metrics.slot.Observe((time.Since(w.ticket.creationTime) - w.ticket.usedTime).Seconds())
			w.config.Metrics.run.Observe(w.ticket.usedTime.Seconds())
		}
	}()
	defer transport.RecoverPanic(pb.Query_ServiceDesc.ServiceName, &err)
	for index := int(w.nextTask.Add(1)) - 1; index < len(w.reads) && err == nil; index = int(w.nextTask.Add(1)) - 1 {
		start, earlierWaitTime := time.Now(), w.ticket.getWaitTime()
		if err = w.runTask(w, index); err == nil {
			waitTime := w.ticket.getWaitTime() - earlierWaitTime
			w.timings[index].Queue, w.timings[index].Run = int64(waitTime), int64(time.Since(start)-waitTime)
		}
	}
	return err
}

// acquireSlot must precede any work whose cost depends on the query or the documents. It sets w.query.
func (w *worker) acquireSlot(g *composite.Generation, environment parser.Environment) (err error) {
	if w.ticket != nil {
		err = w.yieldIfDue()
	} else {
		// A call without views only fetches the texts of a search that has already been paid for.
		w.ticket, err = w.scheduler.acquireSlot(w.ctx, w.request.Org, w.views != nil && balance.IsLongQuery(w.request.Query))
	}
	// The home partition's generation differs from that of the others after a wrong guess.
	if id := g.GetSettings().Id; err == nil && (id != w.generationID || !w.query.IsValidIn(environment)) {
		environment.Thesauri = w.thesauri
		w.query, w.generationID = parser.ParseRequest(g.GetScheme(w.request.Org), w.request, environment), id
	}
	return err
}

// yieldIfDue is called between units of work. After each time slice, it offers the slot to other calls, and starts a
// further worker if a slot is idle and the two would not compete for memory.
func (w *worker) yieldIfDue() error {
	if !w.ticket.isSliceOver() {
		return nil
	}
	if err := w.ticket.yieldSlot(w.ctx); err != nil {
		return err
	}
	if w.isHedge && w.ticket.usedTime > maxHedgeTime {
		return apierror.New(apierror.HedgeExpired, "the search needs over %s of a core", maxHedgeTime)
	}
	if !w.isHedge && w.hasMemoryForHelper() && w.nextTask.Load() < int64(len(w.reads)) {
		if idle := w.scheduler.tryAcquireSlot(w.request.Org, 0); idle != nil {
			w.helperCount.Add(1)
			w.helpers.Go((&worker{call: w.call, runTask: w.runTask, ticket: idle, query: w.query, generationID: w.generationID}).runRemainingTasks)
		}
	}
	return nil
}

// startScanHelper is a search.HelperStarter. The helper never waits for a slot, because its search may hold one while it waits for the helper.
func (w *worker) startScanHelper(scan func(keepsCore func() bool)) bool {
	// Writes, the network and a router need the other cores, although they take no slot.
	scheduler, org, spareCount := w.scheduler, w.request.Org, w.scheduler.coreCount/4
	held := scheduler.tryAcquireSlot(org, spareCount)
	if held == nil {
		return false
	}
	go func() {
		scan(func() bool {
			if held != nil && held.isSliceOver() {
				held.release()
				held = scheduler.tryAcquireSlot(org, spareCount)
			}
			return held != nil
		})
		if held != nil {
			held.release()
		}
	}()
	return true
}

func (w *worker) hasMemoryForHelper() bool {
	return (w.helperCount.Load()+2)*w.lookupBytes < maxCallLookupBytes
}

// chargeLookup replaces the worker's share of the node's memory for term tables. A search of any size can run alone.
func (w *worker) chargeLookup(byteCount int64) (err error) {
	w.lookupBytes = byteCount
	if w.releaseLookup(); byteCount >= minChargedLookupBytes {
		w.lookupMemory, err = w.config.Limiter.lookups.Acquire(w.ctx, w.request.Org, byteCount)
	}
	return err
}

// growLookup is chargeLookup that keeps the worker's share, so that other searches cannot take it between two steps.
func (w *worker) growLookup(byteCount int64) (err error) {
	switch {
	case w.lookupMemory == nil && byteCount >= minChargedLookupBytes:
		return w.chargeLookup(byteCount)
	case w.lookupMemory != nil && byteCount > w.lookupBytes:
		err, w.lookupBytes = w.lookupMemory.ReserveBytes(byteCount-w.lookupBytes), byteCount
	}
	return err
}

func (w *worker) releaseLookup() {
	if w.lookupMemory != nil {
		w.lookupMemory.Release()
		w.lookupMemory = nil
	}
}

// chargePage counts bytes toward the limit of a page and the node's memory for replies, before they are copied.
func (c *call) chargePage(byteCount int) error {
	pageBytes := c.pageBytes.Add(int64(byteCount))
	return cmp.Or(document.CheckPageBytes(pageBytes), c.reply.GrowTo(c.ctx, pageBytes+c.candidateBytes.Load()))
}

// chargeCandidates counts bytes toward the node's memory for replies.
func (c *call) chargeCandidates(byteCount int) error {
	return c.reply.GrowTo(c.ctx, c.pageBytes.Load()+c.candidateBytes.Add(int64(byteCount)))
}

// resolvePrincipals is catalog.View.GetPrincipals within the organization's share of the cores and the reply memory.
func (w *worker) resolvePrincipals(view *catalog.View, user string) (_ *pb.Principals, err error) {
	if w.ticket == nil && view.HasManyMemberships(user) {
		if w.ticket, err = w.scheduler.acquireSlot(w.ctx, w.request.Org, false); err != nil {
			return nil, err
		}
	}
	principals := view.GetPrincipals(user)
	return principals, w.reply.GrowTo(w.ctx, w.pageBytes.Load()+int64(principals.SizeVT()))
}
