package control

import (
	"time"

	"github.com/genswitch/genswitch/internal/base/keyspace"
)

// During a bulk load, the controller plans for the sizes that it expects. journal/partition-sizes.md has the measurements.
const (
	// growthHorizon is how far it looks ahead, and growthTimeConstant smooths the rates.
	growthHorizon, growthTimeConstant = time.Minute, 2 * time.Second
	// maxGrowthFactor at most doubles the partitions of an organization whose load ends sooner.
	maxGrowthFactor = 4
)

// growthMeter follows the size of a partition.
type growthMeter struct {
	keys       keyspace.Range
	byteCount  uint64
	sampleTime time.Time
	// growthBytes is what the partition gains in growthHorizon at its recent rate, if hasRate.
	growthBytes uint64
	hasRate     bool
}

// recordSize ignores a byteCount of 0, which means that no replica has answered. A split divides the rate.
func (m *growthMeter) recordSize(keys keyspace.Range, byteCount uint64, now time.Time) {
	switch elapsed := now.Sub(m.sampleTime); {
	case byteCount == 0 || elapsed <= 0:
		return
	case m.byteCount == 0:
	case keys != m.keys:
		m.growthBytes = uint64(float64(m.growthBytes) * min(1, float64(byteCount)/float64(m.byteCount)))
	default:
		sample, weight := float64(byteCount-min(byteCount, m.byteCount))*growthHorizon.Seconds()/elapsed.Seconds(), 1.0
		if m.hasRate {
			weight = elapsed.Seconds() / (elapsed + growthTimeConstant).Seconds()
		}
		m.growthBytes, m.hasRate = uint64(weight*sample+(1-weight)*float64(m.growthBytes)), true
	}
	m.keys, m.byteCount, m.sampleTime = keys, byteCount, now
}

// getGrowthFactor returns the expected size over the present one.
func (m *growthMeter) getGrowthFactor() float64 {
	return min(1+float64(m.growthBytes)/float64(max(m.byteCount, 1)), maxGrowthFactor)
}
