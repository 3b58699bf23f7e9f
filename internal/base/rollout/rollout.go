// Package rollout decides which generation answers an organization under a route.
package rollout

import (
	"cmp"
	"math"
	"slices"

	"github.com/zeebo/xxh3"

	"github.com/genswitch/genswitch/internal/base/pb"
)

const (
	// MaxOrgCount bounds the organizations that a rollout names, and those of all pins, since every partition logs them.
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
	if pin := FindPin(route, org); pin != nil {
		return pin.GenerationId
	}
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

// FindPin returns nil unless org is pinned.
func FindPin(route *pb.Route, org string) *pb.Pin {
	for _, pin := range route.GetPins() {
		if _, isPinned := slices.BinarySearch(pin.Orgs, org); isPinned {
			return pin
		}
	}
	return nil
}

// RemovePins returns a copy of pins without orgs.
func RemovePins(pins []*pb.Pin, orgs []string) (remaining []*pb.Pin) {
	orgs = slices.Sorted(slices.Values(orgs))
	for _, pin := range pins {
		pin = pin.CloneVT()
		pin.Orgs = slices.DeleteFunc(pin.Orgs, func(org string) bool {
			_, isRemoved := slices.BinarySearch(orgs, org)
			return isRemoved
		})
		if len(pin.Orgs) > 0 {
			remaining = append(remaining, pin)
		}
	}
	return remaining
}

// AddPins returns a copy of pins in which orgs are pinned to generation.
func AddPins(pins []*pb.Pin, generation *pb.Generation, orgs []string) []*pb.Pin {
	if pins = RemovePins(pins, orgs); len(orgs) == 0 {
		return pins
	}
	index := slices.IndexFunc(pins, func(pin *pb.Pin) bool { return pin.GenerationId == generation.Id })
	if index < 0 {
		index, pins = len(pins), append(pins, &pb.Pin{GenerationId: generation.Id, GenerationName: generation.Name})
	}
	pins[index].Orgs = slices.Compact(slices.Sorted(slices.Values(slices.Concat(pins[index].Orgs, orgs))))
	slices.SortFunc(pins, func(a, b *pb.Pin) int { return cmp.Compare(a.GenerationName, b.GenerationName) })
	return pins
}
