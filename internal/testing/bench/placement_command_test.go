package bench_test

import (
	"slices"
	"testing"

	"github.com/genswitch/genswitch/internal/testing/bench"
	"github.com/genswitch/genswitch/internal/testing/testcluster"
)

func TestResizeEndsEvenWithoutViolation(t *testing.T) {
	testcluster.MarkLongTest(t)
	testcluster.RunExclusively(t)
	var result bench.ResizeResult
	runServingBenchmark(t, "resize --partitions=8", &result)
	counts := result.Steps[len(result.Steps)-1].ReplicaCounts
	if len(result.Steps) != 4 || len(counts) != 8 || slices.Max(counts)-slices.Min(counts) > 1 || result.BuildCount == 0 {
		t.Errorf("steps %+v during %d builds, expected 4 that end with 8 even nodes", result.Steps, result.BuildCount)
	}
}

func TestCoordinationBenchmarkSurvivesEverySignal(t *testing.T) {
	testcluster.MarkLongTest(t)
	t.Parallel() // The cluster is idle, so it takes no slot.
	var result bench.CoordinationResult
	runServingBenchmark(t, "coordination --nodes=4 --partitions=8", &result)
	if len(result.Failovers) != 4 || len(result.Rollbacks) == 0 || result.Nodes.BytesPerSecond <= 0 {
		t.Errorf("result is %+v, expected 4 failovers, rollbacks and the control group's traffic", result)
	}
}
