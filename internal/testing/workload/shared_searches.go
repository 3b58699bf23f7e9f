package workload

import (
	"context"
	"sync"
	"time"

	"github.com/genswitch/genswitch/internal/base/ctxtime"
	"github.com/genswitch/genswitch/internal/testing/history"
)

// sharedSearchInterval is short because each exchange is also a reading of the follower's clock, and the fastest of them set the bounds.
const sharedSearchInterval = 20 * time.Millisecond

type (
	// SearchDelivery has the searches that other generators have sent to a follower's organizations, on its clock.
	SearchDelivery struct {
		Searches []history.Search
		Plan     QueryPlan
	}
	// SharedSearches are the searches of others' organizations that a follower has completed since its last reply, and the present on its clock.
	SharedSearches struct {
		Searches []history.Search
		Time     history.Time
		Lateness time.Duration
	}
)

// searchQueue holds searches on their way to the history of their organization's owner.
type searchQueue struct {
	mutex    sync.Mutex
	searches []history.Search
}

func (q *searchQueue) addSearch(search *history.Search) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.searches = append(q.searches, *search)
}

func (q *searchQueue) takeSearches() (searches []history.Search) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	searches, q.searches = q.searches, nil
	return searches
}

// routeSearch takes a search on this generator's clock to the history that has its organization's writes. Followers reach each other through the leader.
func (w *Workload) routeSearch(search *history.Search) {
	switch owner := w.events.owners[search.Org]; {
	case owner == w.events.shardIndex:
		w.recorder.AddRecord(history.Record{Search: search})
	case w.events.shardIndex == 0:
		w.followers.members[owner-1].deliveries.addSearch(search)
	default:
		w.sharedSearches.addSearch(search)
	}
}

func (s *generatorService) ExchangeSearches(delivery SearchDelivery, reply *SharedSearches) error {
	w := s.getWorkload()
	w.plans.setPlan(delivery.Plan, w.recorder.GetTime())
	for i := range delivery.Searches {
		w.recorder.AddRecord(history.Record{Search: &delivery.Searches[i]})
	}
	searches, now := w.sharedSearches.takeSearches(), w.recorder.GetTime()
	*reply = SharedSearches{searches, now, w.plans.getLateness(now)}
	return nil
}

// keepSearchesExchanged routes the searches of f until ctx ends and f has no more. It converts them only after a further
// reading, which shows a step of the clock before their end.
func (f *follower) keepSearchesExchanged(ctx context.Context, w *Workload) error {
	var pending []history.Search
	for {
		isLast := ctx.Err() != nil
		taken, err := f.exchangeSearches(context.WithoutCancel(ctx), w)
		if err != nil {
			return err
		}
		for i := range pending {
			countUncertainty(w, f.clockOffset.convertSearch(&pending[i]))
			w.routeSearch(&pending[i])
		}
		if pending = taken; isLast && len(pending) == 0 {
			return nil
		}
		ctxtime.TrySleep(ctx, sharedSearchInterval)
	}
}

func countUncertainty(w *Workload, growth time.Duration) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.counters.ClockUncertainties.addSample(growth)
}

// exchangeSearches delivers the searches for f that were queued before the previous reading, and returns those of f.
func (f *follower) exchangeSearches(ctx context.Context, w *Workload) ([]history.Search, error) {
	ctx, cancel := context.WithTimeout(ctx, notifyTimeout)
	defer cancel()
	planner, start := w.followers.planner, w.recorder.GetTime()
	delivery := SearchDelivery{f.pendingDeliveries, planner.updatePlan(0, w.plans.getLateness(start), start)}
	w.plans.setPlan(delivery.Plan, start)
	for i := range delivery.Searches {
		countUncertainty(w, f.clockOffset.revertSearch(&delivery.Searches[i]))
	}
	f.pendingDeliveries = f.deliveries.takeSearches()
	var reply SharedSearches
	if err := f.callMethod(ctx, "ExchangeSearches", delivery, &reply); err != nil {
		return nil, err
	}
	end := w.recorder.GetTime()
	if !f.clockOffset.addReading(start, reply.Time, end) {
		w.logger.Warn("a generator's clock has stepped against the leader's", "address", f.address, "total_step", f.clockOffset.stepSize)
	}
	planner.updatePlan(f.shardIndex, reply.Lateness, end)
	return reply.Searches, nil
}

// endTransfers returns once each history has the searches of its organizations that have ended.
func (s *followerSet) endTransfers(w *Workload) error {
	if s.cancelTransfers == nil {
		return nil
	}
	s.cancelTransfers()
	if err := s.transfers.Wait(); err != nil {
		return err
	}
	for _, f := range s.members {
		for f.pendingDeliveries = append(f.pendingDeliveries, f.deliveries.takeSearches()...); len(f.pendingDeliveries) > 0; {
			if _, err := f.exchangeSearches(context.Background(), w); err != nil {
				return err
			}
		}
	}
	return nil
}
