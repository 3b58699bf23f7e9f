package workload

import (
	"context"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/genswitch/genswitch/internal/base/ctxtime"
)

const (
	// maxSuspendedDocumentCount bounds the cost of the brute-force reference.
	maxSuspendedDocumentCount = 6000
	// Without such an organization, the smallest one is compared, up to this size.
	maxSmallestOrgDocumentCount = 2 * maxSuspendedDocumentCount
	// comparisonsPerPeriod is the number of queries that are compared in each Traffic.SuspensionPeriod.
	comparisonsPerPeriod = 24
	// largestOrgStride says how often the largest organization, which spans partitions, is chosen.
	largestOrgStride = 4
)

// suspendOrgEdits exempts one organization after another from edits, and queries it for the
// comparison with the reference, until ctx ends. Its permissions keep changing. The checker finds
// out by itself whether an earlier edit was still in flight.
func (r *trafficRun) suspendOrgEdits(ctx context.Context, random *rand.Rand) {
	orgs := r.events.ownOrgs
	first := slices.IndexFunc(orgs, func(org *orgLayout) bool { return org.DocumentCount <= maxSuspendedDocumentCount })
	if first < 0 {
		if first = len(orgs) - 1; orgs[first].DocumentCount > maxSmallestOrgDocumentCount {
			if orgs[first].Index == r.events.orgs[len(r.events.orgs)-1].Index {
				r.logger.Warn("no answer is compared with the reference, because every organization is too large", "max_documents", maxSmallestOrgDocumentCount)
			}
			return
		}
	}
	for period := 0; ; period++ {
		org := orgs[first+random.IntN(len(orgs)-first)]
		if first == 0 && period%largestOrgStride == 0 {
			org = orgs[0]
		}
		r.suspendedOrg.Store(org)
		// The checker indexes each organization by brute force, which is most of its time. So more
		// generators compare more queries, but not more organizations.
		for range comparisonsPerPeriod * r.events.shardCount {
			if ctxtime.Sleep(ctx, r.traffic.SuspensionPeriod/time.Duration(comparisonsPerPeriod)) != nil {
				return
			}
			search := r.drawSearch(random, org)
			targets := r.generations.listTargets()
			search.Compare, search.RequestedGeneration = true, targets[random.IntN(len(targets))]
			readsNextPage := drawChance(random, 0.3)
			r.startTask(r.probeSlots, func() { r.runQuery(r.requestCtx, search, readsNextPage, true) })
		}
	}
}

// drawEditedOrg avoids the organization whose edits are suspended, unless it has nearly all documents.
func (r *trafficRun) drawEditedOrg() *orgLayout {
	const maxDrawCount = 64
	org := r.events.drawOrg()
	for count := 1; count < maxDrawCount && org == r.suspendedOrg.Load(); count++ {
		org = r.events.drawOrg()
	}
	return org
}
