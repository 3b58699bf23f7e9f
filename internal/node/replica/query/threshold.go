package query

import (
	"slices"
	"sync"

	"github.com/genswitch/genswitch/internal/base/pb"
)

// pageThreshold is a score that a whole page reaches, by the answers of the partitions that a call has scored so far.
type pageThreshold struct {
	limit int

	mutex    sync.Mutex
	minScore float64
	// scores holds the best limit scores, in ascending order.
	scores  []float64
	hasMore bool
}

func (t *pageThreshold) getMinScore() float64 {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.minScore
}

func (t *pageThreshold) addAnswer(answer *pb.SearchResponse) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for _, hit := range answer.Hits {
		t.scores = append(t.scores, hit.Score)
	}
	slices.Sort(t.scores)
	// Until a match beyond the page is known, any match decides whether another page follows.
	if t.hasMore = t.hasMore || answer.HasMore || len(t.scores) > t.limit; t.hasMore && t.limit > 0 {
		t.scores = t.scores[len(t.scores)-t.limit:]
		t.minScore = max(t.minScore, t.scores[0])
	}
}
