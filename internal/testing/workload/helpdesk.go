package workload

import (
	"context"
	"math/rand/v2"
	"strings"

	"github.com/genswitch/genswitch/client"
	"github.com/genswitch/genswitch/internal/testing/history"
)

// The mix of helpdesk queries. Those that are no marker probes have each feature independently.
const (
	markerPrefixShare = 0.25
	// suspendedOrgShare go to the organization whose edits are suspended, for a comparison with the reference.
	suspendedOrgShare     = 0.7
	prefixShare           = 0.6
	sortShare             = 0.5
	totalShare            = 0.4
	attributesShare       = 0.5
	helpdeskNextPageShare = 0.3
)

// scheduleHelpdeskQueries sends queries with prefixes, sorts and totals until ctx ends.
func (r *trafficRun) scheduleHelpdeskQueries(ctx context.Context) {
	random := rand.New(rand.NewPCG(^r.events.seed, uint64(r.events.ownOrgs[0].Index)))
	for range ScheduleArrivals(ctx, r.traffic.HelpdeskQueriesPerSecond, random) {
		queryRandom := deriveRandom(random)
		r.startTask(r.probeSlots, func() { r.runHelpdeskQuery(queryRandom) })
	}
}

func (r *trafficRun) runHelpdeskQuery(random *rand.Rand) {
	org, targets := r.events.drawOwnOrg(random), r.generations.listTargets()
	generation := targets[random.IntN(len(targets))]
	if drawChance(random, markerPrefixShare) {
		document := drawPopularDocument(random, org)
		probe := newProbe(org, document, history.AnyRevision, history.GetAdminName(0), generation, r.chooseRouter())
		probe.Query = history.GetMarkerPrefix(document)
		r.runProbe(r.requestCtx, probe)
		return
	}
	suspendedOrg := r.suspendedOrg.Load()
	if drawChance(random, suspendedOrgShare) && suspendedOrg != nil {
		org = suspendedOrg
	}
	search := r.drawSearch(random, org)
	search.Compare, search.RequestedGeneration, search.CountsTotal = org == suspendedOrg, generation, drawChance(random, totalShare)
	if drawChance(random, prefixShare) {
		search.Query = truncateLastWord(random, search.Query)
	}
	if drawChance(random, sortShare) {
		search.Sort = &history.Sort{Attribute: history.SortAttributes[random.IntN(len(history.SortAttributes))], IsDescending: drawChance(random, 0.5)}
	}
	readsNextPage := drawChance(random, helpdeskNextPageShare)
	search.ShowsAttributes = drawChance(random, attributesShare)
	r.runQuery(r.requestCtx, search, readsNextPage, true)
}

// truncateLastWord returns the prefix query for a partly typed query.
func truncateLastWord(random *rand.Rand, query string) string {
	start := strings.LastIndexByte(query, ' ') + 1
	word := []rune(query[start:])
	return query[:start] + string(word[:min(1+random.IntN(len(word)+1), len(word))]) + "*"
}

// EraseOrg repeats the erasure of an organization of this generator until it is acknowledged or ctx
// ends. Traffic to the organization continues, and its writes are then refused.
func (w *Workload) EraseOrg(ctx context.Context, org history.OrgIndex) error {
	name := w.orgs[org].Name
	return w.retryUntilDone(ctx, "erase "+name, client.IsTransient, func() error {
		write := &history.Write{Call: history.Call{Router: w.chooseRouter()}, Org: org, Change: history.Change{Op: client.OpEraseOrg}}
		defer w.recorder.AddRecord(history.Record{Write: write})
		return w.runAttempt(ctx, &write.Call, attemptTimeout, func(ctx context.Context, router *client.Client) error {
			result, err := router.EraseOrg(ctx, name)
			if err == nil {
				setResult(write, result)
			}
			return err
		})
	})
}
