package control

import (
	"context"
	"math"
	"time"

	"github.com/genswitch/genswitch/internal/base/ctxtime"
	"github.com/genswitch/genswitch/internal/base/keyspace"
	"github.com/genswitch/genswitch/internal/cluster/clustermap"
)

// Both partitions of a split keep all of the parent's segments until merges drop their dead documents. Without merges between
// its rounds, a split into N partitions would multiply the memory of the index, and the cost of searches and merges, by N.

const (
	// unthrottledRoundCount is the number of rounds that a request runs before it waits for merges.
	unthrottledRoundCount = 3
	// maxSegmentDocumentRatio is the number of documents in a replica's segments, per live one, above which they are in excess.
	maxSegmentDocumentRatio = 5
	// maxExcessDocumentCount is the excess of all replicas that delays no round.
	maxExcessDocumentCount = 20_000
	mergeSurveyInterval    = 100 * time.Millisecond
	// mergeProgressTimeout ends a wait in which the excess does not fall, as on a full disk or during a build.
	mergeProgressTimeout = 30 * time.Second
)

// waitForMerges returns once the partitions that overlap keys may split again, or ctx ends.
func (c *controller) waitForMerges(ctx context.Context, keys keyspace.Range) {
	lowestCount, progressTime := uint64(math.MaxUint64), time.Now()
	for {
		s := c.surveyNodes(ctx)
		excessCount := s.countExcessDocuments(keys)
		switch {
		case excessCount <= maxExcessDocumentCount:
			return
		case excessCount < lowestCount:
			lowestCount, progressTime = excessCount, time.Now()
		case time.Since(progressTime) > mergeProgressTimeout:
			c.Logger.Warn("continuing a split whose merges make no progress", "excess_documents", excessCount, "timeout", mergeProgressTimeout)
			return
		}
		if !ctxtime.TrySleep(ctx, scaleInterval(mergeSurveyInterval, s.clusterMap)) {
			return
		}
	}
}

// countExcessDocuments sums over the reachable replicas that overlap keys. It omits paused generations, which do not merge.
func (s *survey) countExcessDocuments(keys keyspace.Range) (excessCount uint64) {
	for _, partition := range s.clusterMap.FindPartitions(keys) {
		for _, replica := range s.findReplicas(partition, partition.GetServingNodes()) {
			maxCount := maxSegmentDocumentRatio * replica.DocumentCount
			for _, generation := range s.clusterMap.Configuration.Generations {
				if count := clustermap.FindGenerationStatus(replica, generation.Id).GetSegmentDocumentCount(); count > maxCount && !generation.Paused {
					excessCount += count - maxCount
				}
			}
		}
	}
	return excessCount
}
