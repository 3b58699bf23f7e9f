// Package rollout decides which generation answers an organization under a route.
package rollout

import (
	"math"
	"slices"

	"github.com/zeebo/xxh3"

	"github.com/genswitch/genswitch/internal/base/pb"
)

const (
	// MaxOrgCount bounds the organizations that a rollout names, since every partition logs them.
	MaxOrgCount = 1000
	// MinPercent is the share of one bucket.
	MinPercent = 100.0 / bucketCount

	bucketCount = 10_000
)

// IsInPercent reports whether org is among the first percent of organizations to move to the named
// generation. Their order is fixed for a name, so a larger percent includes a smaller one. The hash
// differs from that of the key space, so a stage spreads over all partitions. The function is part
// of the log format: replicas of different versions must agree on it.
func IsInPercent(org, generationName string, percent float64) bool {
	bucket := xxh3.HashStringSeed(org, xxh3.HashString(generationName)) % bucketCount
	return float64(bucket) < math.Round(percent/MinPercent)
}

// GetGenerationID returns the generation that answers the queries of org which name none.
func GetGenerationID(route *pb.Route, org string) uint64 {
	if current := route.GetRollout(); current != nil {
		if _, isNamed := slices.BinarySearch(current.Orgs, org); isNamed || IsInPercent(org, current.GenerationName, current.Percent) {
			return current.GenerationId
		}
	}
	return route.GetActiveGenerationId()
}

// AddStage returns current, which may be nil, extended by a stage. It never removes an organization,
// so stages commute and a late retry of one changes nothing.
func AddStage(current *pb.Rollout, generation *pb.Generation, stage *pb.Stage) *pb.Rollout {
	orgs := slices.Concat(current.GetOrgs(), stage.Orgs)
	slices.Sort(orgs)
	return &pb.Rollout{
		GenerationId: generation.Id, GenerationName: generation.Name,
		Percent: max(current.GetPercent(), stage.Percent), Orgs: slices.Compact(orgs),
	}
}
