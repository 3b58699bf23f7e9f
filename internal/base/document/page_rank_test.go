package document

import "testing"

func TestFindUnlikelyRank(t *testing.T) {
	for _, c := range []struct {
		limit        int
		sampleShare  float64
		expectedRank int
	}{{10, 1.0 / 49, 2}, {10, 1.0 / 8, 5}, {1, 0.25, 2}, {1, 0.01, 1}, {1000, 0.9, 920}, {10, 1, 11}} {
		if rank := FindUnlikelyRank(c.limit, c.sampleShare, 0.02); rank != c.expectedRank {
			t.Errorf("%+v: rank is %d", c, rank)
		}
	}
}
