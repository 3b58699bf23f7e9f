package coordinator

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/genswitch/genswitch/internal/base/pb"
)

func TestGroupsOfSeveralPartitionsCountOnce(t *testing.T) {
	const groupCount, ungroupedCount = 90_000, 7
	random, hashes := rand.New(rand.NewPCG(1, 1)), make([]uint64, groupCount)
	for i := range hashes {
		hashes[i] = random.Uint64()
	}
	for maxHash, tolerance := range map[uint64]float64{math.MaxUint64: 0, math.MaxUint64 / 6: 0.03 * groupCount} {
		sums, page := newCountSums(&pb.SearchRequest{}), &pb.SearchResponse{Total: ungroupedCount}
		sampled := slices.DeleteFunc(slices.Clone(hashes[:60_000]), func(hash uint64) bool { return hash > maxHash })
		for _, sample := range []*pb.GroupSample{{Hashes: sampled, MaxHash: maxHash}, {Hashes: hashes[50_000:], MaxHash: math.MaxUint64}} {
			require.NoError(t, sums.takeCounts(&pb.SearchResponse{GroupSample: sample}))
		}
		require.NoError(t, sums.addToPage(page))
		require.InDelta(t, groupCount+ungroupedCount, page.Total, tolerance)
		require.Equal(t, tolerance > 0, page.IsTotalEstimated)
	}
}

func TestPartitionsMustAgreeOnTheEndOfAPeriod(t *testing.T) {
	sums := newCountSums(&pb.SearchRequest{RangeFacets: []*pb.RangeFacet{{Attribute: "created"}}})
	addPeriod := func(end int64) error {
		return sums.takeCounts(&pb.SearchResponse{RangeCounts: []*pb.RangeCounts{{Counts: map[int64]uint64{0: 1}, Periods: map[int64]*pb.Period{0: {End: end}}}}})
	}
	require.NoError(t, addPeriod(86_400))
	require.NoError(t, addPeriod(86_400))
	require.EqualValues(t, 86_400, sums.rangeCounts[0].Periods[0].End)
	require.ErrorContains(t, addPeriod(82_800), "tzdata")
}
