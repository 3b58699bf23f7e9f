package workload

import (
	"context"
	"sync"
	"time"

	"github.com/genswitch/genswitch/internal/base/ctxtime"
	"github.com/genswitch/genswitch/internal/testing/history"
)

// sharedSearchInterval is short because each transfer is also a reading of the follower's clock, and the fastest of them set the bounds.
const sharedSearchInterval = 20 * time.Millisecond

// SharedSearches are the searches of sharedOrg that a follower has completed since its last reply, and the present on its clock.
type SharedSearches struct {
	Searches []history.Search
	Time     history.Time
}

// searchQueue holds a follower's searches of sharedOrg until the leader takes them.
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

func (s *generatorService) TakeSharedSearches(_ Empty, reply *SharedSearches) error {
	w := s.getWorkload()
	*reply = SharedSearches{w.sharedSearches.takeSearches(), w.recorder.GetTime()}
	return nil
}

// keepSharedSearchesRecorded copies the searches of f to the leader's history, which has the organization's writes, until
// ctx ends and once more after that. It converts searches only after a further reading, which shows a step of the clock before their end.
func (f *follower) keepSharedSearchesRecorded(ctx context.Context, w *Workload) error {
	var pending []history.Search
	for {
		isLast := ctx.Err() != nil
		taken, err := f.takeSharedSearches(context.WithoutCancel(ctx), w)
		if err != nil {
			return err
		}
		for i := range pending {
			growth := f.clockOffset.convertSearch(&pending[i])
			w.recorder.AddRecord(history.Record{Search: &pending[i]})
			w.mutex.Lock()
			w.counters.ClockUncertainties.addSample(growth)
			w.mutex.Unlock()
		}
		if pending = taken; isLast && len(pending) == 0 {
			return nil
		}
		ctxtime.TrySleep(ctx, sharedSearchInterval)
	}
}

func (f *follower) takeSharedSearches(ctx context.Context, w *Workload) ([]history.Search, error) {
	ctx, cancel := context.WithTimeout(ctx, notifyTimeout)
	defer cancel()
	var reply SharedSearches
	start := w.recorder.GetTime()
	if err := f.callMethod(ctx, "TakeSharedSearches", Empty{}, &reply); err != nil {
		return nil, err
	}
	if !f.clockOffset.addReading(start, reply.Time, w.recorder.GetTime()) {
		w.logger.Warn("a generator's clock has stepped against the leader's", "address", f.address, "total_step", f.clockOffset.stepSize)
	}
	return reply.Searches, nil
}
