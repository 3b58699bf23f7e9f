package bench

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/genswitch/genswitch/internal/testing/history"
)

func TestSharingGuardsJudgeLatencyOutsideTheServePhase(t *testing.T) {
	for _, isSlow := range []bool{false, true} {
		var result SharingResult
		result.Report = &history.Report{}
		result.Report.Figures.Queries.Count, result.Report.Figures.WorstWindowP99 = 1, queryLatencyLimit
		if isSlow {
			result.Report.Figures.WorstWindowP99 *= 2
		}
		result.addServiceGuards()
		index := slices.IndexFunc(result.Guards, func(guard Guard) bool { return guard.Name == "all_phases_query_p99" })
		require.NotEqual(t, -1, index)
		require.Equal(t, !isSlow, result.Guards[index].Held)
	}
}
