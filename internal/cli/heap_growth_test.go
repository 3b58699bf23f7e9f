package cli

import "testing"

func TestGCPercentFallsWithTheLiveHeapOfEachCore(t *testing.T) {
	for _, c := range []struct {
		liveBytes           uint64
		coreCount, expected int
	}{{0, 2, 100}, {256 << 20, 2, 100}, {512 << 20, 2, 50}, {512 << 20, 8, 100}, {1500 << 20, 8, 60}, {64 << 30, 8, 30}} {
		if actual := computeGCPercent(c.liveBytes, uint64(c.coreCount)*heapGrowthBytesPerCore); actual != c.expected {
			t.Errorf("computeGCPercent(%d) for coreCount=%d is %d, expected %d", c.liveBytes, c.coreCount, actual, c.expected)
		}
	}
}
