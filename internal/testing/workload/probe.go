package workload

import (
	"context"
	"fmt"
	"math/rand/v2"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/genswitch/genswitch/client"
	"github.com/genswitch/genswitch/internal/base/ctxtime"
	"github.com/genswitch/genswitch/internal/testing/history"
)

// The shares of the additional checks among the writes that are probed.
const (
	racingProbeShare  = 0.3
	oldTextProbeShare = 0.2
	readBackShare     = 0.25
	// unchangedProbeShare concerns documents drawn uniformly, which an incomplete build would miss.
	unchangedProbeShare = 0.25
)

// routerProbeTimeout is the promised time of a rollback. A count of attempts would end a run on a
// saturated cluster, which refuses a share of all queries at once.
const routerProbeTimeout = 30 * time.Second

// newProbe returns a query for a marker, whose matches the checker knows without any text.
func newProbe(org *orgLayout, document history.DocumentIndex, revision int32, user, generation string, router int) *history.Search {
	return &history.Search{
		Call: history.Call{Router: router}, Org: org.Index, User: user, Limit: defaultLimit, RequestedGeneration: generation,
		Query: history.GetMarker(document, revision), Probe: &history.Probe{Document: document, Revision: revision},
	}
}

func (w *Workload) runProbe(ctx context.Context, probe *history.Search) {
	w.sendSearch(ctx, probe, "", true)
	w.recordSearch(probe)
}

// ProbeAllRouters sends a checked query through every router at once, repeats those that fail, and
// returns the time until each has answered. The checker requires the answers to use the latest route.
func (w *Workload) ProbeAllRouters(ctx context.Context) (time.Duration, error) {
	start := time.Now()
	var probes errgroup.Group
	for router := range w.routers {
		org := w.events.ownOrgs[router%len(w.events.ownOrgs)]
		probes.Go(func() error {
			for attemptCount := 1; ; attemptCount++ {
				probe := newProbe(org, history.DocumentIndex(org.FirstDocument), history.AnyRevision, history.GetAdminName(0), "", router)
				w.runProbe(ctx, probe)
				if probe.Outcome == history.OutcomeOK && probe.Router == router {
					return nil
				}
				if time.Since(start) > routerProbeTimeout || ctxtime.Sleep(ctx, getBackoff(attemptCount)) != nil {
					return fmt.Errorf("router %d answered none of %d queries in %s", router, attemptCount, time.Since(start).Round(time.Millisecond))
				}
			}
		})
	}
	err := probes.Wait()
	return time.Since(start), err
}

// probeDuringWrite queries the document of e through two routers in turn while e is in flight. The
// document must not vanish or go back in time, and the answers fill any cache that e has to defeat.
func (w *Workload) probeDuringWrite(ctx context.Context, e *event) {
	router := w.chooseRouter()
	for range 2 {
		w.runProbe(ctx, newProbe(e.org, e.witnessDocument, history.AnyRevision, e.witness, "", router))
		router = w.getRouterAfter(router)
	}
}

// probeAfterWrite checks the effect of a completed write in generation, through another router.
func (w *Workload) probeAfterWrite(ctx context.Context, random *rand.Rand, e *event, write *history.Write, generation string) {
	router := w.getRouterAfter(write.Router)
	isNewPut := write.Op == client.OpPut && write.Result == client.ResultApplied
	revision := history.AnyRevision
	if isNewPut && drawChance(random, 0.5) {
		revision = e.revision
	}
	probe := newProbe(e.org, e.witnessDocument, revision, e.witness, generation, router)
	if isNewPut {
		w.probeUntilVisible(ctx, probe, write.End)
	} else {
		w.runProbe(ctx, probe)
	}
	if isNewPut && e.revision > 0 && drawChance(random, oldTextProbeShare) {
		w.runProbe(ctx, newProbe(e.org, e.witnessDocument, e.revision-1, e.witness, generation, router))
	}
	if drawChance(random, unchangedProbeShare) {
		w.runProbe(ctx, newProbe(e.org, e.org.DrawDocument(random), history.AnyRevision, history.GetAdminName(0), generation, router))
	}
	if generation == "" && drawChance(random, readBackShare) {
		w.readDocument(ctx, e.org, e.witnessDocument, e.witness, router)
	}
}

// probeUntilVisible repeats probe while a stale answer lacks the document, until one has started
// after the visibility limit.
func (w *Workload) probeUntilVisible(ctx context.Context, probe *history.Search, acknowledged history.Time) {
	for attemptCount := 1; ; attemptCount++ {
		w.sendSearch(ctx, probe, "", true)
		isMissing := probe.Stale && len(probe.Hits) == 0
		isLast := !isMissing || probe.Start-acknowledged > history.VisibilityLimit
		if isLast && probe.Outcome == history.OutcomeOK {
			var delay time.Duration
			if attemptCount > 1 || isMissing {
				delay = probe.End - acknowledged
			}
			probe.Probe.VisibleAfter = &delay
		}
		w.recordSearch(probe)
		if isLast || ctxtime.Sleep(ctx, getBackoff(attemptCount)) != nil {
			return
		}
	}
}
