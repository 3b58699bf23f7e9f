package generation

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestReserveTargetCoversASecondGenerationAndItsWorkers(t *testing.T) {
	const workerShareMiB = 4000
	for name, test := range map[string]struct{ activeMiB, residentMiB, expectedMiB int64 }{
		"one generation":          {8000, 8000, 10_000},
		"few workers":             {1000, 1000, 1500},
		"two generations":         {8000, 16_000, 2000},
		"half of a dropped one":   {8000, 12_000, 6000},
		"three generations":       {8000, 24_000, 0},
		"small index":             {200, 200, 0},
		"hard links after splits": {50_000, 200, 0},
	} {
		require.Equal(t, test.expectedMiB<<20, computeReserveTarget(test.activeMiB<<20, test.residentMiB<<20, workerShareMiB<<20), name)
	}
}
