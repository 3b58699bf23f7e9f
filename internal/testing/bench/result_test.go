package bench

import (
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/genswitch/genswitch/internal/testing/history"
	"github.com/genswitch/genswitch/internal/testing/workload"
)

// newPassingResult returns the measurements of 400 MB rebuilt in 10 s on 4 cores.
func newPassingResult() *Result {
	fast := history.Latency{Count: 100, P99: 10 * time.Millisecond, Max: 20 * time.Millisecond}
	figures := history.Figures{
		Queries: fast, LargestOrgQueries: fast, Revocations: fast, EditVisibility: fast, RequestCount: 10_000,
		Windows:        []history.Window{{Start: time.Minute, Queries: fast, LargestOrgQueries: fast}},
		WorstWindowP99: fast.P99, WorstLargestOrgWindowP99: fast.P99,
	}
	return &Result{
		Profile: Profile{CoreCount: 4, ServeDuration: 20 * time.Second}, HasTraffic: true, ReplicaCount: 3,
		Load: LoadFigures{TextBytes: 400e6, Revocations: RevocationFigures{Latency: fast}},
		Job:  JobFigures{SnapshotBytes: 400e6, CreateToCutover: 10 * time.Second, Rollback: time.Second},
		Report: &history.Report{
			Rules: []history.RuleReport{{Rule: history.RuleNoLeak, CheckCount: 5}}, Figures: figures,
			Phases: []history.PhaseFigures{
				{Name: string(workload.PhaseServe), Figures: figures},
				{Name: string(workload.PhaseBuild), Figures: figures},
				{Name: warmUpPhase, Figures: figures},
			},
		},
	}
}

func formatResult(t *testing.T, result *Result) string {
	var text strings.Builder
	if err := result.WriteText(&text); err != nil {
		t.Fatal(err)
	}
	return text.String()
}

func TestRateDividesTheSnapshotByTimeAndCores(t *testing.T) {
	result := newPassingResult()
	result.Report.Figures.WorstWindowP99 = queryLatencyLimit // Misses both targets, but no limit.
	result.computeVerdict()
	if text := formatResult(t, result); !strings.HasSuffix(text, "Rebuild rate: 10.00 MB/s per core\n") {
		t.Errorf("unexpected text:\n%s", text)
	}
}

func TestEachBrokenGuardRemovesTheRate(t *testing.T) {
	for _, test := range []struct {
		expectedReason string
		modify         func(*Result)
	}{
		{"guard violations", func(r *Result) { r.Report.Rules[0].ViolationCount = 1 }},
		{"guard query_p99", func(r *Result) { r.Report.Figures.WorstWindowP99 = queryLatencyLimit + 1 }},
		{"guard largest_org_query_p99", func(r *Result) { r.Report.Figures.WorstLargestOrgWindowP99 = queryLatencyLimit + 1 }},
		{"guard edit_visibility", func(r *Result) { r.Report.Figures.EditVisibility.Max = 6 * time.Second }},
		{"guard edit_visibility", func(r *Result) { r.Report.Figures.EditVisibility = history.Latency{} }},
		{"guard degraded_requests", func(r *Result) { r.Report.Figures.StaleCount = 11 }},
		{"guard degraded_requests", func(r *Result) { r.Report.Figures.RetriedCount = 11 }},
		{"guard degraded_requests", func(r *Result) { r.Load.Revocations.FailedCount = 11 }},
		{"guard revocation_p99", func(r *Result) { r.Report.Phases[1].Revocations.P99 = 2 * time.Second }},
		{"guard load_revocation_p99", func(r *Result) { r.Load.Revocations.P99 = 2 * time.Second }},
		{"guard rollback", func(r *Result) { r.Job.Rollback = 31 * time.Second }},
		{"guard rollback", func(r *Result) { r.Job.RouterWaits = []time.Duration{0, 30 * time.Second, 0} }},
		{"no live traffic", func(r *Result) { r.HasTraffic = false }},
		{"3.00 times the loaded text", func(r *Result) { r.Job.SnapshotBytes *= 3 }},
		{"shared the cluster's cores", func(r *Result) { r.recordCores(coreAssignment{}) }},
	} {
		result := newPassingResult()
		test.modify(result)
		result.computeVerdict()
		text := formatResult(t, result)
		if result.RebuildRate != nil || len(result.NoRateReasons) != 1 || !strings.Contains(text, test.expectedReason) || !strings.Contains(text, "Raw figure, not a rebuild rate") {
			t.Errorf("reasons are %q, expected only %q, and no rate", result.NoRateReasons, test.expectedReason)
		}
	}
}

func TestClockRunsUntilReplicasAndLatencyAreInOrder(t *testing.T) {
	slow := history.Window{Start: 50 * time.Second, LargestOrgQueries: history.Latency{P99: time.Second}}
	for expected, modify := range map[time.Duration]func(*Result){
		13 * time.Second: func(r *Result) { r.Job.ReplicaWait = 3 * time.Second },
		20 * time.Second: func(r *Result) { r.Report.Phases[0].Windows = slices.Insert(r.Report.Phases[0].Windows, 0, slow) },
		30 * time.Second: func(r *Result) { r.Report.Phases[0].Windows = []history.Window{slow} },
	} {
		result := newPassingResult()
		modify(result)
		if result.computeVerdict(); result.Job.Rebuild != expected || result.RawRate != 100/expected.Seconds() {
			t.Errorf("rebuild=%s, rawRate=%g, expected a rebuild of %s", result.Job.Rebuild, result.RawRate, expected)
		}
	}
}

func TestCoresAreScaledDownAndNeverShared(t *testing.T) {
	for _, test := range []struct{ cpuCount, requestedCount, expectedCount int }{{32, 24, 24}, {32, 4, 4}, {16, 24, 12}, {4, 4, 3}, {2, 4, 1}} {
		cpus := make([]int, test.cpuCount)
		for i := range cpus {
			cpus[i] = 2 * i
		}
		cores := assignCores(cpus, test.requestedCount)
		result := &Result{Profile: Profile{CoreCount: test.requestedCount}}
		result.recordCores(cores)
		isScaled := test.expectedCount < test.requestedCount
		if result.Profile.CoreCount != test.expectedCount || (len(result.Notes) > 0) != isScaled || !slices.Equal(slices.Concat(cores.clusterCPUs, cores.generatorCPUs), cpus) {
			t.Errorf("%+v: assignment is %+v with notes %q", test, cores, result.Notes)
		}
	}
}

func TestDiskUsageIsGroupedByGeneration(t *testing.T) {
	directory := filepath.Join(t.TempDir(), "store", "node") // Only the part below it may count.
	for path, size := range map[string]int{"state/segments/3/1/a": 1, "state/segments/4/1/a": 2, "state/segments/3/2-ab/a": 4, "state/store/a": 8, "LOCK": 16} {
		path = filepath.Join(directory, path)
		if os.MkdirAll(filepath.Dir(path), 0o700) != nil || os.WriteFile(path, make([]byte, size), 0o600) != nil {
			t.Fatalf("cannot create %s", path)
		}
	}
	actual, expected := map[string]int64{}, map[string]int64{"generation 1": 3, "generation 2": 4, "store": 8, "other": 16}
	if err := addDiskUsage(actual, directory); err != nil || !maps.Equal(actual, expected) {
		t.Errorf("usage is %v with error %v, expected %v", actual, err, expected)
	}
}

func TestEachProcessGetsItsShareOfTheCores(t *testing.T) {
	for coreCount, expected := range map[int][]string{0: nil, 1: {"GOMAXPROCS=2"}, 24: {"GOMAXPROCS=4"}, 25: {"GOMAXPROCS=5"}} {
		if actual := (coreAssignment{clusterCPUs: make([]int, coreCount)}).buildEnvironment(6); !slices.Equal(actual, expected) {
			t.Errorf("environment for %d cores is %q, expected %q", coreCount, actual, expected)
		}
	}
}
