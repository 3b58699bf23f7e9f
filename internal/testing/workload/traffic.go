package workload

import (
	"cmp"
	"context"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"github.com/genswitch/genswitch/client"
	"github.com/genswitch/genswitch/internal/base/workerpool"
	"github.com/genswitch/genswitch/internal/testing/history"
)

const (
	defaultMaxInFlight      = 2048
	defaultSuspensionPeriod = 4 * time.Second

	// duplicateShare is the share of acknowledged events that are delivered again.
	duplicateShare = 0.03
	// redeliveryDelay is how long a late or repeated event waits at least.
	redeliveryDelay = time.Second
	// maxRedeliveryCount bounds the events that wait; the source system forgets further ones.
	maxRedeliveryCount = 1 << 14
)

// Traffic describes an open-loop load: arrivals are a Poisson process, whatever the cluster does.
// Generators divide the rates by their numbers of documents. The other fields apply to each.
type Traffic struct {
	QueriesPerSecond, EditsPerSecond, PermissionChangesPerSecond float64
	Mix                                                          Mix
	// QueryClientCount closed-loop clients each send one query after another, in addition.
	QueryClientCount int
	// EditClientCount, if not 0, replaces all open-loop arrivals by that many closed-loop clients
	// that send edits.
	EditClientCount int
	// ProbeShare is the share of writes that are followed by probes, which are queries in addition
	// to QueriesPerSecond: about two for each live generation.
	ProbeShare float64
	// HelpdeskQueriesPerSecond is the rate of further probes with a prefix, a sort or a total. They have
	// their own random source, so they change no other draw of a seed.
	HelpdeskQueriesPerSecond float64
	// MaxInFlight bounds queries, edits, permission changes and probes, each by itself. Arrivals
	// beyond it are dropped and count as failed. The default is 2048.
	MaxInFlight int
	// SuspensionPeriod is how long each organization in turn gets no edit, so that its answers can be
	// compared with the reference search. The default is 4 s. It is multiplied by the number of generators.
	SuspensionPeriod time.Duration
}

// GetLiveTraffic returns the load that a cluster of coreCount cores must carry during the main job.
func GetLiveTraffic(coreCount int) Traffic {
	scale := float64(coreCount)
	return Traffic{QueriesPerSecond: 75 * scale, EditsPerSecond: 31.25 * scale, PermissionChangesPerSecond: 3.75 * scale, ProbeShare: 0.1}
}

// redeliveryQueue holds late and repeated events. They take the place of new events when due, so
// they do not add to the rate.
type redeliveryQueue struct {
	mutex   sync.Mutex
	entries []redelivery
}

type redelivery struct {
	event *event
	due   history.Time
}

func (q *redeliveryQueue) pushEvent(e *event, now history.Time) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if len(q.entries) < maxRedeliveryCount {
		q.entries = append(q.entries, redelivery{e, now + redeliveryDelay})
	}
}

// popDueEvent returns nil if no event is due.
func (q *redeliveryQueue) popDueEvent(now history.Time) *event {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if len(q.entries) == 0 || q.entries[0].due > now {
		return nil
	}
	e := q.entries[0].event
	q.entries = q.entries[1:]
	return e
}

// writeStream is the traffic of edits or of permission changes.
type writeStream struct {
	slots        chan struct{}
	redeliveries redeliveryQueue
	drawEvent    func() (next event, late *event)
}

// trafficRun is the state between StartTraffic and its stop function.
type trafficRun struct {
	*Workload
	traffic Traffic
	// requestCtx outlives the arrivals, so that stopping does not turn requests into failures.
	requestCtx             context.Context
	tasks                  sync.WaitGroup
	workers                *workerpool.Pool
	querySlots, probeSlots chan struct{}
	edits, permissions     writeStream
	suspendedOrg           atomic.Pointer[orgLayout]
}

// StartTraffic starts traffic in the background. stop ends the arrivals and waits for the requests
// in flight, which it cancels after one attempt timeout. It may be called more than once.
func (w *Workload) StartTraffic(traffic Traffic) (stop func()) {
	notifyFollowers[Empty](&w.followers, "StartTraffic", traffic)
	totalQueriesPerSecond := traffic.QueriesPerSecond
	traffic.QueriesPerSecond *= w.events.queryShare
	traffic.EditsPerSecond *= w.events.writeShare
	traffic.PermissionChangesPerSecond *= w.events.writeShare
	w.events.mix = traffic.Mix
	traffic.SuspensionPeriod = cmp.Or(traffic.SuspensionPeriod, defaultSuspensionPeriod)
	newSlots := func() chan struct{} { return make(chan struct{}, cmp.Or(traffic.MaxInFlight, defaultMaxInFlight)) }
	arrivalCtx, stopArrivals := context.WithCancel(context.Background())
	requestCtx, cancelRequests := context.WithCancel(context.Background())
	r := &trafficRun{Workload: w, traffic: traffic, requestCtx: requestCtx, workers: workerpool.New(requestCtx), querySlots: newSlots(), probeSlots: newSlots()}
	r.edits = writeStream{slots: newSlots(), drawEvent: func() (event, *event) { return w.events.drawEdit(r.drawEditedOrg()) }}
	r.permissions = writeStream{slots: newSlots(), drawEvent: func() (event, *event) { return w.events.drawPermissionChange(w.events.drawOrg()) }}

	suspensionRandom := deriveRandom(w.events.random)
	r.tasks.Go(func() { r.suspendOrgEdits(arrivalCtx, suspensionRandom) })
	if traffic.HelpdeskQueriesPerSecond > 0 {
		r.tasks.Go(func() { r.scheduleHelpdeskQueries(arrivalCtx) })
	}
	for range traffic.QueryClientCount {
		random := deriveRandom(w.events.random)
		r.tasks.Go(func() { r.runQueryClient(arrivalCtx, random) })
	}
	if w.events.shardCount > 1 && totalQueriesPerSecond > 0 && traffic.EditClientCount == 0 {
		random := deriveRandom(w.events.random)
		r.tasks.Go(func() { r.scheduleAdoptedQueries(arrivalCtx, totalQueriesPerSecond, random) })
	}
	if traffic.EditClientCount > 0 {
		r.startEditClients(arrivalCtx)
	} else {
		r.tasks.Go(func() { r.scheduleArrivals(arrivalCtx) })
	}
	return sync.OnceFunc(func() {
		stopArrivals()
		defer cancelRequests()
		defer time.AfterFunc(attemptTimeout, cancelRequests).Stop()
		notifyFollowers[Empty](&w.followers, "StopTraffic", Empty{})
		r.tasks.Wait()
	})
}

// scheduleArrivals owns r.events. It only assigns versions; tasks produce the text.
func (r *trafficRun) scheduleArrivals(ctx context.Context) {
	random, traffic := r.events.random, r.traffic
	rate := traffic.QueriesPerSecond + traffic.EditsPerSecond + traffic.PermissionChangesPerSecond
	start := r.recorder.GetTime()
	for offset := range ScheduleArrivals(ctx, rate, random) {
		scheduled := start + offset
		r.plans.addArrival(scheduled, r.recorder.GetTime())
		switch draw := random.Float64() * rate; {
		case draw < traffic.QueriesPerSecond && r.plans.findPlan(scheduled).isRelieved(r.events.shardIndex):
		case draw < traffic.QueriesPerSecond:
			r.startQuery(deriveRandom(random), r.events.queryTargets.drawOrg(random), scheduled)
		case draw < traffic.QueriesPerSecond+traffic.EditsPerSecond:
			r.startWrite(deriveRandom(random), &r.edits, scheduled)
		default:
			r.startWrite(deriveRandom(random), &r.permissions, scheduled)
		}
	}
}

// startTask runs task in the background if slots has room, and reports whether it did.
func (r *trafficRun) startTask(slots chan struct{}, task func()) bool {
	select {
	case slots <- struct{}{}:
		r.tasks.Add(1)
		r.workers.StartTask(func() {
			defer r.tasks.Done()
			defer func() { <-slots }()
			task()
		})
		return true
	default:
		return false
	}
}

func newDroppedCall(scheduled history.Time) history.Call {
	return history.Call{Scheduled: scheduled, Start: scheduled, End: scheduled, Outcome: history.OutcomeDropped}
}

func (r *trafficRun) startQuery(random *rand.Rand, org *orgLayout, scheduled history.Time) {
	if !r.startTask(r.querySlots, func() { r.runScheduledQuery(random, org, scheduled) }) {
		r.recordSearch(&history.Search{Call: newDroppedCall(scheduled), Org: org.Index})
	}
}

func (r *trafficRun) runScheduledQuery(random *rand.Rand, org *orgLayout, scheduled history.Time) {
	r.countSendDelay(r.recorder.GetTime() - scheduled)
	search := r.drawSearch(random, org)
	r.traffic.Mix.adaptSearch(r.source, random, org, &search)
	search.Scheduled = scheduled
	if drawChance(random, standbyShare) {
		targets := r.generations.listTargets()
		search.RequestedGeneration = targets[len(targets)-1]
	}
	r.runQuery(r.requestCtx, search, drawChance(random, nextPageShare), drawChance(random, snippetSampleShare))
}

// takeEvent returns a redelivery that is due, or else a new event. The caller must own the event source.
func (s *writeStream) takeEvent(now history.Time) *event {
	if e := s.redeliveries.popDueEvent(now); e != nil {
		return e
	}
	next, late := s.drawEvent()
	if late != nil {
		s.redeliveries.pushEvent(late, now)
	}
	return &next
}

func (r *trafficRun) startWrite(random *rand.Rand, stream *writeStream, scheduled history.Time) {
	e := stream.takeEvent(scheduled)
	if !r.startTask(stream.slots, func() { r.runWrite(random, stream, e, scheduled) }) {
		r.recordWrite(e, &history.Write{Call: newDroppedCall(scheduled), Org: e.org.Index, Change: e.change})
	}
}

// runWrite sends e and starts its probes. A refused event is never sent again, so that the checker
// can require that it never shows, unless its ACL may be awaiting it.
func (r *trafficRun) runWrite(random *rand.Rand, stream *writeStream, e *event, scheduled history.Time) history.Outcome {
	isProbed := drawChance(random, r.traffic.ProbeShare)
	if isProbed && drawChance(random, racingProbeShare) {
		r.startTask(r.probeSlots, func() { r.probeDuringWrite(r.requestCtx, e) })
	}
	write := r.sendEvent(r.requestCtx, e, scheduled, anyRouter)
	if write.Outcome == history.OutcomeUnknown || write.Outcome == history.OutcomeOK && drawChance(random, duplicateShare) {
		stream.redeliveries.pushEvent(e, write.End)
	}
	if write.Op == client.OpPut && write.ACL != nil && (write.Outcome == history.OutcomeUnknown || write.Outcome == history.OutcomeRefused && write.ACLResult != "") {
		// Otherwise its readers' answers could stay stale for ever. The history has the error of each attempt.
		r.tasks.Go(func() {
			_ = r.retryCall(r.requestCtx, "repeat a put", func() history.Call { return r.sendEvent(r.requestCtx, e, 0, anyRouter).Call })
		})
	}
	if !isProbed {
		return write.Outcome
	}
	for _, generation := range r.generations.listTargets() {
		probeRandom := deriveRandom(random)
		r.startTask(r.probeSlots, func() { r.probeAfterWrite(r.requestCtx, probeRandom, e, write, generation) })
	}
	return write.Outcome
}
