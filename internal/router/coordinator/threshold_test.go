package coordinator

import "testing"

func TestFindThresholdRank(t *testing.T) {
	for _, c := range []struct {
		limit        int
		sampleShare  float64
		expectedRank int
	}{{10, 1.0 / 49, 2}, {10, 1.0 / 8, 5}, {1, 0.25, 2}, {1, 0.01, 1}, {1000, 0.9, 920}} {
		if rank := findThresholdRank(c.limit, c.sampleShare); rank != c.expectedRank {
			t.Errorf("%+v: rank is %d", c, rank)
		}
	}
}
