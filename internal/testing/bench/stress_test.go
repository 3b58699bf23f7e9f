package bench_test

import (
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/genswitch/genswitch/internal/testing/bench"
	"github.com/genswitch/genswitch/internal/testing/testcluster"
)

const stressFlags = " --cores=2 --warm-up=100ms --serve=1s"

// runStress decodes the output of a short run into result, whose common part is common.
func runStress(t *testing.T, arguments string, result any, common *bench.StressResult) {
	t.Helper()
	testcluster.RunInParallel(t)
	checkStressResult(t, common, runForJSON(t, arguments+stressFlags, result))
}

func checkStressResult(t *testing.T, common *bench.StressResult, output []byte) {
	t.Helper()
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
	testcluster.RunInParallel(t)
	path := filepath.Join(t.TempDir(), "schedule")
	var result bench.FaultResult
	// A schedule counts from the start of the run, which refuses it, before any step, if the load has taken longer.
	for start := 20 * time.Second; result.Steps == nil; start *= 2 {
		schedule := fmt.Sprintf("%[1]s fault %s none\n%[1]s build\n%[1]s cutover\n%[1]s rollback\n", start, start+time.Second)
		require.NoError(t, os.WriteFile(path, []byte(schedule), 0o600))
		command, assertCleanedUp := newRunCommand(t, "bench faults --json --schedule="+path+stressFlags)
		var progress strings.Builder
		command.Stderr = &progress
		output, err := command.Output()
		if assertCleanedUp(progress.String()); !strings.Contains(progress.String(), "but the first step is due") || start > time.Minute {
			require.NoError(t, errors.Join(err, json.Unmarshal(output, &result)), "%s\n%s", &progress, output)
			require.Len(t, result.Steps, 4)
			checkStressResult(t, &result.StressResult, output)
		}
	}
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
