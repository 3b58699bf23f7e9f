package bench_test

import (
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/genswitch/genswitch/internal/testing/bench"
	"github.com/genswitch/genswitch/internal/testing/testcluster"
)

// runStress decodes the output of a short run into result, whose common part is common.
func runStress(t *testing.T, arguments string, result any, common *bench.StressResult) {
	t.Helper()
	testcluster.RunInParallel(t)
	output := runForJSON(t, arguments+" --cores=2 --warm-up=100ms --serve=1s", result)
	if len(common.Guards) == 0 || common.Report.Figures.RequestCount == 0 {
		t.Errorf("the run checked nothing:\n%s", output)
	}
}

func TestOverloadOffersAMultipleOfTheCapacity(t *testing.T) {
	testcluster.MarkLongTest(t)
	var result bench.OverloadResult
	runStress(t, "overload --scenarios=edits --duration=2s", &result, &result.StressResult)
	scenario := result.Scenarios[0]
	if stream := scenario.Streams[0]; stream.Offered < 3*stream.Capacity || stream.Sent == 0 || scenario.Revocations.Count == 0 {
		t.Errorf("unexpected result: %+v", scenario)
	}
}

func TestBacklogCatchesUpAndCutsOver(t *testing.T) {
	testcluster.MarkLongTest(t)
	var result bench.BacklogResult
	runStress(t, "backlog --edits=4500 --edited-documents=2000", &result, &result.StressResult)
	if result.Backlog.EditCount != 5000 || result.CatchUpDuration == 0 || result.CutoverDuration == 0 {
		t.Errorf("unexpected result: %+v", result)
	}
}

func TestSchemeChangesIndexOnlyTheirText(t *testing.T) {
	testcluster.MarkLongTest(t)
	var result bench.SharingResult
	runStress(t, "sharing", &result, &result.StressResult)
	if full, scorer, override := result.Changes[0], result.Changes[1], result.Changes[2]; scorer.TextBytes != 0 || override.TextBytes == 0 || override.TextBytes >= full.TextBytes/2 {
		t.Errorf("unexpected changes: %+v", result.Changes)
	}
}

func TestFaultRunFollowsItsSchedule(t *testing.T) {
	testcluster.MarkLongTest(t)
	path := filepath.Join(t.TempDir(), "schedule")
	if err := os.WriteFile(path, []byte("20s fault 21s none\n20s build\n20s cutover\n20s rollback\n"), 0o600); err != nil {
		t.Fatal(err)
	}
	var result bench.FaultResult
	runStress(t, "faults --schedule="+path, &result, &result.StressResult)
	for i, step := range result.Steps {
		if step.ActualStart < step.Start || step.ActualEnd < step.End || i > 1 && step.ActualStart < result.Steps[i-1].ActualEnd {
			t.Errorf("step %d ran out of order: %+v", i, result.Steps)
		}
	}
}

func TestParseSchedule(t *testing.T) {
	example, err := os.ReadFile("../../../benchmarks/cluster/five_machines.schedule")
	if _, parseErr := bench.ParseSchedule(string(example)); err != nil || parseErr != nil {
		t.Errorf("the example schedule: %v", errors.Join(err, parseErr))
	}
	for text, expected := range map[string]string{
		"# comment":            "no step",
		"1 build":              "line 1",
		"1s":                   "line 1",
		"1s fault 2s":          "DESCRIPTION",
		"2s fault 2s none":     "not after",
		"2s build\n1s cutover": "line 2",
	} {
		if _, err := bench.ParseSchedule(text); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("%q: error = %v, expected one with %q", text, err, expected)
		}
	}
}
