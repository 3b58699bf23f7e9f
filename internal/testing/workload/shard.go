package workload

import (
	"math/rand/v2"
	"slices"

	"github.com/genswitch/genswitch/internal/testing/history"
)

// Shard selects the organizations of one of Count generators. The leader has index 0.
type Shard struct{ Index, Count int }

// sharedOrg is the largest organization. The leader owns it, and all generators send its scheduled queries.
const sharedOrg history.OrgIndex = 0

// weightedOrgs is a distribution over organizations, which are in the corpus's order.
type weightedOrgs struct {
	orgs []*orgLayout
	// weightEnds has the running total of the weights.
	weightEnds []int
}

func (w *weightedOrgs) addOrg(org *orgLayout, weight int) {
	w.orgs, w.weightEnds = append(w.orgs, org), append(w.weightEnds, w.getTotalWeight()+weight)
}

func (w *weightedOrgs) getTotalWeight() int {
	if len(w.weightEnds) == 0 {
		return 0
	}
	return w.weightEnds[len(w.weightEnds)-1]
}

func (w *weightedOrgs) drawOrg(random *rand.Rand) *orgLayout {
	index, _ := slices.BinarySearch(w.weightEnds, 1+random.IntN(w.getTotalWeight()))
	return w.orgs[index]
}

// shardOrgs is the organizations of one shard. It is immutable.
type shardOrgs struct {
	// ownOrgs are those whose writes and probes the shard sends, and whose answers it checks.
	ownOrgs []*orgLayout
	// owners has the index of each organization's shard.
	owners []int
	// The weights are numbers of documents, which follow Zipf's law.
	writeTargets, queryTargets weightedOrgs
	// writeShare and queryShare are the shard's fractions of the rates.
	writeShare, queryShare float64
	shardIndex, shardCount int
}

// selectOrgs gives each of orgs, largest first, to the shard that has the fewest documents so far.
func selectOrgs(orgs []orgLayout, shard Shard) shardOrgs {
	selected := shardOrgs{shardIndex: shard.Index, shardCount: shard.Count}
	documentCounts, totalCount := make([]int, shard.Count), 0
	for index := range orgs {
		org, owner := &orgs[index], slices.Index(documentCounts, slices.Min(documentCounts))
		selected.owners = append(selected.owners, owner)
		documentCounts[owner] += org.DocumentCount
		totalCount += org.DocumentCount
		if owner == shard.Index {
			selected.writeTargets.addOrg(org, org.DocumentCount)
		}
		if org.Index == sharedOrg {
			selected.queryTargets.addOrg(org, (org.DocumentCount+shard.Count-1-shard.Index)/shard.Count)
		} else if owner == shard.Index {
			selected.queryTargets.addOrg(org, org.DocumentCount)
		}
	}
	selected.ownOrgs = selected.writeTargets.orgs
	selected.writeShare = float64(selected.writeTargets.getTotalWeight()) / float64(totalCount)
	selected.queryShare = float64(selected.queryTargets.getTotalWeight()) / float64(totalCount)
	return selected
}

func (s *shardOrgs) getOwnDocumentCount() int { return s.writeTargets.getTotalWeight() }

func (s *shardOrgs) drawOwnOrg(random *rand.Rand) *orgLayout { return s.writeTargets.drawOrg(random) }
