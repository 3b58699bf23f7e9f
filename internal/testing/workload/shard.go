package workload

import (
	"math/rand/v2"
	"slices"
)

// Shard selects the organizations of one of Count generators.
type Shard struct{ Index, Count int }

// shardOrgs is the organizations of one shard. It is immutable.
type shardOrgs struct {
	// ownOrgs is in the corpus's order, and documentEnds has the running total of their documents.
	ownOrgs      []*orgLayout
	documentEnds []int
	// ownShare is the shard's fraction of all documents.
	ownShare   float64
	shardCount int
}

// selectOrgs gives each of orgs, largest first, to the shard that has the fewest documents so far.
func selectOrgs(orgs []orgLayout, shard Shard) (selected shardOrgs) {
	documentCounts, totalCount := make([]int, shard.Count), 0
	for index := range orgs {
		owner := slices.Index(documentCounts, slices.Min(documentCounts))
		documentCounts[owner] += orgs[index].DocumentCount
		totalCount += orgs[index].DocumentCount
		if owner == shard.Index {
			selected.ownOrgs = append(selected.ownOrgs, &orgs[index])
			selected.documentEnds = append(selected.documentEnds, documentCounts[owner])
		}
	}
	selected.ownShare = float64(documentCounts[shard.Index]) / float64(totalCount)
	selected.shardCount = shard.Count
	return selected
}

func (s *shardOrgs) getOwnDocumentCount() int { return s.documentEnds[len(s.documentEnds)-1] }

// drawOwnOrg weights organizations by their size, which follows Zipf's law.
func (s *shardOrgs) drawOwnOrg(random *rand.Rand) *orgLayout {
	index, _ := slices.BinarySearch(s.documentEnds, 1+random.IntN(s.getOwnDocumentCount()))
	return s.ownOrgs[index]
}
