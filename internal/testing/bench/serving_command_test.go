package bench_test

import (
	"runtime"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/genswitch/genswitch/internal/testing/bench"
	"github.com/genswitch/genswitch/internal/testing/history"
	"github.com/genswitch/genswitch/internal/testing/testcluster"
)

func runServingBenchmark(t *testing.T, arguments string, result any) {
	runForJSON(t, arguments+" --cores=2 --warm-up=200ms --serve=2s", result)
}

func TestQueryBenchmarkChecksAnswers(t *testing.T) {
	testcluster.MarkLongTest(t)
	testcluster.RunInParallel(t)
	var result bench.QueryResult
	runServingBenchmark(t, "queries --steps=1 --rate=50 --node-flag=--log-retention-mib=64", &result)
	if len(result.Steps) != 1 || result.Steps[0].OfferedRate != 50 || result.MeanHitCount <= 0 {
		t.Errorf("steps %+v with %.2f hits, expected one step of 50 queries a second, and hits", result.Steps, result.MeanHitCount)
	}
	if result.Report.GetRule(history.RuleNoLeak).CheckCount == 0 {
		t.Error("no hit was checked against the permissions")
	}
}

func TestWriteBenchmarkReadsItsWritesBack(t *testing.T) {
	testcluster.MarkLongTest(t)
	testcluster.RunInParallel(t)
	var result bench.WriteResult
	runServingBenchmark(t, "writes --clients=4", &result)
	if result.BulkRate <= 0 || result.EditRate <= 0 {
		t.Errorf("bulk rate %f and edit rate %f, expected both positive", result.BulkRate, result.EditRate)
	}
	if result.Report.GetRule(history.RuleNoLostWrite).CheckCount == 0 {
		t.Error("no write was read back")
	}
}

func TestLatencyBenchmarkFillsEveryCell(t *testing.T) {
	testcluster.MarkLongTest(t)
	testcluster.RunInParallel(t)
	var result bench.LatencyResult
	runServingBenchmark(t, "latencies --queries=3", &result)
	if len(result.Cells) != 40 {
		t.Errorf("%d cells, expected 20 for each of 2 organizations", len(result.Cells))
	}
	// The second organization has no public documents.
	privateHitCount := 0.0
	for _, cell := range result.Cells {
		if cell.DocumentCount == 60 && cell.Searcher == "agent in 50 groups" {
			privateHitCount += cell.MeanHitCount
		}
		if cell.Latency.Count != 3 || cell.Latency.P50 <= 0 {
			t.Errorf("cell %+v, expected 3 latencies", cell)
		}
	}
	if privateHitCount == 0 {
		t.Error("the agent in 50 groups found nothing, expected its memberships to grant access")
	}
}

func TestCostBenchmarkMeasuresEachResource(t *testing.T) {
	testcluster.MarkLongTest(t)
	if runtime.GOOS != "linux" {
		t.Skip("the benchmark requires procfs")
	}
	testcluster.RunInParallel(t)
	var result bench.CostResult
	runForJSON(t, "costs --profile=small --cores=2 --warm-up=100ms --serve=1s", &result)
	require.Len(t, result.Costs, 8)
	for _, cost := range result.Costs {
		if cost.Name == "system_calls" {
			require.Nil(t, cost.Query, "system calls were counted without --perf")
		} else {
			require.NotNil(t, cost.Query, cost.Name)
			require.Positive(t, *cost.Query+*cost.Edit, cost.Name)
		}
	}
}
