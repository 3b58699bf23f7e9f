package workload

import (
	"context"
	"math/rand/v2"
	"sync"

	"github.com/genswitch/genswitch/internal/base/workerpool"
	"github.com/genswitch/genswitch/internal/testing/history"
)

// recentDocumentCount is the number of last acknowledged samples that count as recent.
const recentDocumentCount = 8

// loadedSample holds one document of each acknowledged bulk request.
type loadedSample struct {
	mutex     sync.Mutex
	documents []history.DocumentIndex
}

func (s *loadedSample) addDocument(document history.DocumentIndex) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.documents = append(s.documents, document)
}

// drawDocument returns a recent document in half of the draws.
func (s *loadedSample) drawDocument(random *rand.Rand) (document history.DocumentIndex, isFound bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	candidates := s.documents
	if len(candidates) == 0 {
		return 0, false
	}
	if drawChance(random, 0.5) {
		candidates = candidates[max(0, len(candidates)-recentDocumentCount):]
	}
	return candidates[random.IntN(len(candidates))], true
}

// startLoadQueries sends ordinary queries, open-loop, until stop. Each comes with a probe for an
// acknowledged document, which a fresh answer must hold.
func (w *Workload) startLoadQueries(ctx context.Context, queriesPerSecond float64, loaded *loadedSample) (stop func()) {
	arrivalCtx, stopArrivals := context.WithCancel(ctx)
	r := &trafficRun{Workload: w, requestCtx: ctx, workers: workerpool.New(arrivalCtx), querySlots: make(chan struct{}, defaultMaxInFlight), probeSlots: make(chan struct{}, defaultMaxInFlight)}
	random := deriveRandom(w.events.random)
	r.tasks.Go(func() {
		start := w.recorder.GetTime()
		for offset := range ScheduleArrivals(arrivalCtx, queriesPerSecond, random) {
			if document, isFound := loaded.drawDocument(random); isFound {
				org := w.events.findOrg(document)
				r.startQuery(deriveRandom(random), org, start+offset)
				r.startTask(r.probeSlots, func() {
					w.runProbe(ctx, newProbe(org, document, history.AnyRevision, history.GetAdminName(0), "", w.chooseRouter()))
				})
			}
		}
	})
	return func() {
		stopArrivals()
		r.tasks.Wait()
	}
}
