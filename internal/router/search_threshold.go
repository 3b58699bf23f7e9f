package router

import (
	"context"
	"math"
	"math/rand/v2"
	"slices"

	"github.com/genswitch/genswitch/internal/base/keyspace"
	"github.com/genswitch/genswitch/internal/base/pb"
)

const (
	// minThresholdPartCount is the number of partitions from which a sample of them is scored first.
	minThresholdPartCount = 4
	// partsPerSamplePart bounds the sample, which is searched without a threshold.
	partsPerSamplePart = 8
	// maxThresholdMissChance bounds the chance that a threshold is above the page's last score.
	maxThresholdMissChance = 0.02
)

// scoreParts sets the reply of each of parts, such that the replies hold the page and tell whether
// another follows. Partitions are uniform samples of the organization, so the hits of a few estimate
// a score that the whole page reaches, and the others skip whatever is below it. A wrong estimate
// costs a further round, and never changes the result.
func (d *distributedSearch) scoreParts(ctx context.Context, parts []*searchPart, request *pb.SearchRequest) error {
	if len(parts) < minThresholdPartCount || request.Sort != nil || request.CountTotal {
		return d.searchParts(ctx, parts, request)
	}
	sample, others := drawSample(parts)
	if err := d.searchParts(ctx, sample, request); err != nil {
		return err
	}
	limit, orgHash := int(request.Limit), keyspace.HashName(request.Org)
	hits := mergeReplies(listReplies(sample), limit).Hits
	rank := findThresholdRank(limit, measureKeyCount(sample, orgHash)/measureKeyCount(parts, orgHash))
	if rank > len(hits) {
		return d.searchParts(ctx, others, request)
	}
	bounded := request.CloneVT()
	// The sample is random, so the same request would seldom come again.
	bounded.MinScore, bounded.BypassCache = hits[rank-1].Score, true
	if err := d.searchParts(ctx, others, bounded); err != nil {
		return err
	}
	page := mergeReplies(listReplies(parts), limit)
	isExact := page.HasMore && page.Hits[len(page.Hits)-1].Score >= bounded.MinScore
	if d.server.metrics.recordThreshold(isExact); isExact {
		return nil
	}
	return d.searchParts(ctx, others, request)
}

// drawSample returns a random part with others of its node, so that one call scores them.
func drawSample(parts []*searchPart) (sample, others []*searchPart) {
	offset := rand.IntN(len(parts))
	for _, part := range slices.Concat(parts[offset:], parts[:offset]) {
		if len(sample) == 0 || part.nodeID == sample[0].nodeID && len(sample) < len(parts)/partsPerSamplePart {
			sample = append(sample, part)
		} else {
			others = append(others, part)
		}
	}
	return sample, others
}

func measureKeyCount(parts []*searchPart, orgHash uint64) (keyCount float64) {
	for _, part := range parts {
		first, last := part.partition.Range.GetDocumentHashes(orgHash)
		keyCount += float64(last-first) + 1
	}
	return keyCount
}

// findThresholdRank returns the lowest rank, from 1, at which a sample's hit is unlikely to be on
// the page. That hit is on it if the sample holds rank of the page's hits, whose number is binomial.
func findThresholdRank(limit int, sampleShare float64) int {
	// In logarithms, because the first terms underflow for a long page.
	logChance, tailChance := float64(limit)*math.Log1p(-sampleShare), 1.0
	for count := range limit {
		if tailChance -= math.Exp(logChance); tailChance <= maxThresholdMissChance {
			return count + 1
		}
		logChance += math.Log(float64(limit-count) / float64(count+1) * sampleShare / (1 - sampleShare))
	}
	return limit + 1
}
