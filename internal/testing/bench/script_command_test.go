package bench_test

import (
	"encoding/json"
	"errors"
	"maps"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/genswitch/genswitch/internal/testing/bench"
	"github.com/genswitch/genswitch/internal/testing/testcluster"
)

func TestScriptContinuesAfterInvalidAndCanceledSteps(t *testing.T) {
	testcluster.MarkLongTest(t)
	testcluster.RunInParallel(t)
	command, assertCleanedUp := newRunCommand(t, "bench script --json --cores=2")
	command.Stdin = strings.NewReader(`traffic 1 # a comment
traffic many
wait 1h
cancel
fault 1s nothing
impair 1s throttle
impair 1s unknown
build g2
cutover g2
rollback g2
drop g2
recover
wait 2s
end
wait 2h`)
	var progress strings.Builder
	command.Stderr = &progress
	output, err := command.Output()
	var result bench.ScriptResult
	if err := errors.Join(err, json.Unmarshal(output, &result)); err != nil {
		t.Fatalf("%v\n%s\n%s", err, &progress, output)
	}
	assertCleanedUp(progress.String())

	hasFailed := map[string]bool{}
	for _, step := range result.Steps {
		hasFailed[step.Line] = step.Error != ""
	}
	expected := map[string]bool{
		"traffic 1": false, "traffic many": true, "wait 1h": true, "fault 1s nothing": false, "build g2": false,
		"cutover g2": false, "rollback g2": false, "drop g2": false, "recover": false, "wait 2s": false,
		"impair 1s throttle": false, "impair 1s unknown": true,
	}
	if !maps.Equal(hasFailed, expected) || result.Guards[0].Held {
		t.Errorf("the steps are %+v with guards %+v, expected the failures %v and a broken guard\n%s", result.Steps, result.Guards, expected, &progress)
	}
	queryCount := 0
	for _, second := range result.Report.Seconds {
		queryCount += second.Queries.Count
	}
	if expected := result.Report.Figures.Queries.Count; queryCount == 0 || queryCount != expected || len(result.Generations) == 0 {
		t.Errorf("the seconds have %d of %d queries, and there are %d generation samples", queryCount, expected, len(result.Generations))
	}
}

func TestUnattendedScriptKeepsTheFiguresOfAJobThatTimesOut(t *testing.T) {
	testcluster.MarkLongTest(t)
	testcluster.RunInParallel(t)
	directory := t.TempDir()
	stepsPath, resultPath := filepath.Join(directory, "steps"), filepath.Join(directory, "result.json")
	require.NoError(t, os.WriteFile(stepsPath, []byte("settle 1ms\njob g2 1h 1ms\ndrop\nserve 1/2 2s\njob g3 1s 10m\n"), 0o600))
	command, _ := newRunCommand(t, "bench script --cores=2 --sample-queries=1 --time-limit=1h --steps="+stepsPath+" --results-dir="+directory)
	output, err := command.Output()
	require.NoError(t, err)
	report, err := exec.CommandContext(t.Context(), testcluster.GetBinary(t), "bench", "report", resultPath).Output()
	require.NoError(t, err)
	require.Equal(t, string(output), string(report))

	var result bench.ScriptResult
	encoded, err := os.ReadFile(resultPath)
	require.NoError(t, errors.Join(err, json.Unmarshal(encoded, &result)))
	require.Len(t, result.Jobs, 2)
	require.Contains(t, result.Jobs[0].Result.NoRateReasons, "the job failed")
	require.Zero(t, result.Jobs[0].Result.RawRate)
	job := result.Jobs[1]
	require.Positive(t, job.Result.RawRate)
	warmUp := result.Breakdown.Periods[job.FirstPeriod]
	require.Equal(t, "serve 1/2 2s", warmUp.Name)
	require.Positive(t, warmUp.Figures.Queries.Count)
	require.NotEmpty(t, warmUp.ProfiledQueries)
	require.Greater(t, job.Result.Report.Figures.Queries.Count, warmUp.Figures.Queries.Count)
}
