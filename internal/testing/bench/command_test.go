package bench_test

import (
	"bufio"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"maps"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"runtime"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/genswitch/genswitch/internal/base/fault"
	"github.com/genswitch/genswitch/internal/cli/localcluster"
	"github.com/genswitch/genswitch/internal/testing/bench"
	"github.com/genswitch/genswitch/internal/testing/testcluster"
)

func TestMain(m *testing.M) { os.Exit(testcluster.RunTests(m)) }

var startedRunCount atomic.Int64

// getAffinityPrefix returns a taskset command that rotates the runs over the machine's CPUs. A run
// pins its cluster to the first CPUs that it may use, so parallel runs would otherwise share those.
func getAffinityPrefix(t *testing.T) []string {
	const cpusPerRun = 4
	cpus, err := bench.ListUsableCPUs()
	if err != nil {
		t.Fatal(err)
	}
	if _, err := exec.LookPath("taskset"); err != nil || len(cpus) <= cpusPerRun {
		return nil
	}
	first := int(startedRunCount.Add(1)) * 2 % (len(cpus) - cpusPerRun + 1)
	var numbers []string
	for _, cpu := range cpus[first : first+cpusPerRun] {
		numbers = append(numbers, strconv.Itoa(cpu))
	}
	return []string{"taskset", "--cpu-list", strings.Join(numbers, ",")}
}

var processIDPattern = regexp.MustCompile(`pid (\d+)`)

// newRunCommand returns a short run as a separate process, since a benchmark pins its own process.
// assertCleanedUp checks the directory, and the processes that the progress text names.
func newRunCommand(t *testing.T, arguments string) (command *exec.Cmd, assertCleanedUp func(progress string)) {
	directory := t.TempDir()
	argv := slices.Concat(getAffinityPrefix(t), []string{testcluster.GetBinary(t)}, strings.Fields(arguments),
		[]string{"--documents=600", "--seed=1", "--temp-dir", directory})
	command = exec.CommandContext(t.Context(), argv[0], argv[1:]...)
	return command, func(progress string) {
		t.Helper()
		if entries, err := os.ReadDir(directory); err != nil || len(entries) > 0 {
			t.Errorf("the run left %v, error %v", entries, err)
		}
		for _, match := range processIDPattern.FindAllStringSubmatch(progress, -1) {
			// Another process or thread may have the ID by now. The file of an unused ID does not exist.
			if arguments, _ := os.ReadFile("/proc/" + match[1] + "/cmdline"); strings.Contains(string(arguments), directory) {
				t.Errorf("process %s is still running", match[1])
			}
		}
	}
}

// runForJSON runs a benchmark to completion, decodes its output into result, and returns that output.
func runForJSON(t *testing.T, arguments string, result any) []byte {
	t.Helper()
	command, assertCleanedUp := newRunCommand(t, "bench "+arguments+" --json")
	var progress strings.Builder
	command.Stderr = &progress
	output, err := command.Output()
	if err := errors.Join(err, json.Unmarshal(output, result)); err != nil {
		t.Fatalf("%v\n%s\n%s", err, &progress, output)
	}
	assertCleanedUp(progress.String())
	return output
}

func runBenchmark(t *testing.T, arguments string) *bench.Result {
	result := new(bench.Result)
	output := runForJSON(t, "rebuild "+arguments, result)
	if result.RawRate <= 0 || result.Profile.DocumentCount != 600 || (result.RebuildRate == nil) != (len(result.NoRateReasons) > 0) {
		t.Errorf("inconsistent result:\n%s", output)
	}
	if slices.Contains(result.NoRateReasons, "the guard replica_wait broke") {
		t.Errorf("a replica stayed unhealthy after the cutover: %v", result.Notes)
	}
	return result
}

func TestBenchmarkMeasuresEveryGuardAndResource(t *testing.T) {
	testcluster.MarkLongTest(t)
	testcluster.RunInParallel(t)
	result := runBenchmark(t, "--cores=2 --warm-up=1s --serve=1s --restart --explain-tail")
	if tail := result.Tail; tail == nil || tail.MeanLatencyMS < tail.MinLatencyMS || len(tail.ByMachine) == 0 {
		t.Errorf("slowest queries %+v, expected waits that add up to their latency", tail)
	}
	if result.Restart == nil || result.Restart.Healthy == 0 || len(result.Job.RouterWaits) != 3 || len(result.LiveHeapBytes) == 0 {
		t.Errorf("restart %+v, router waits %v and live heap %v are incomplete", result.Restart, result.Job.RouterWaits, result.LiveHeapBytes)
	}
	for _, guard := range result.Guards {
		if guard.SampleCount == 0 {
			t.Errorf("guard %s has no samples", guard.Name)
		}
	}
	if _, err := os.Stat("/proc/self"); err != nil {
		return
	}
	hasRebuiltBytes := func(category string) bool {
		return strings.HasPrefix(category, "generation ") && category != "generation 1" && result.Resources.DiskBytes[category] > 0
	}
	if used := result.Resources; used == nil || used.TotalCPU.Nodes == 0 || used.TotalCPU.Routers == 0 || used.NodeMemory.AnonymousBytes == 0 ||
		!slices.ContainsFunc(slices.Collect(maps.Keys(used.DiskBytes)), hasRebuiltBytes) || used.DiskBytes["log"] == 0 {
		t.Errorf("resources are incomplete: %+v", used)
	}
}

func TestBenchmarkUsesAnExistingClusterOnlyOnce(t *testing.T) {
	testcluster.MarkLongTest(t)
	testcluster.RunInParallel(t)
	cluster := testcluster.Start(t, localcluster.Config{PartitionCount: 2})
	arguments := fmt.Sprintf("--no-traffic --cores=3 --after-drop=1ms --url=%s --token=%s", cluster.GetRouterURLs()[0], cluster.Token)
	result := runBenchmark(t, arguments)
	if profile := result.Profile; result.RebuildRate != nil || result.Resources != nil || profile.CoreCount != 3 || profile.PartitionCount != 2 {
		t.Errorf("unexpected result: %+v", result)
	}
	command, _ := newRunCommand(t, "bench rebuild "+arguments)
	if output, err := command.CombinedOutput(); err == nil || !strings.Contains(string(output), "has 1 generations, expected a new cluster") {
		t.Errorf("a second run returned %v:\n%s", err, output)
	}
}

func TestInterruptPrintsTheResultAndDeletesTheDataAndStopsTheProcesses(t *testing.T) {
	testcluster.MarkLongTest(t)
	testcluster.RunInParallel(t)
	jsonPath := filepath.Join(t.TempDir(), "result.json")
	command, assertCleanedUp := newRunCommand(t, "bench rebuild --cores=1 --warm-up=1h --json-file="+jsonPath)
	var output strings.Builder
	command.Stdout = &output
	pipe, err := command.StderrPipe()
	if err := errors.Join(err, command.Start()); err != nil {
		t.Fatal(err)
	}
	var progress strings.Builder
	for lines := bufio.NewScanner(io.TeeReader(pipe, &progress)); lines.Scan(); {
		if strings.Contains(lines.Text(), "Starting traffic") {
			_ = command.Process.Signal(os.Interrupt)
		}
	}
	if err := command.Wait(); err == nil || !strings.Contains(progress.String(), "Starting traffic") || strings.Count(progress.String(), "pid") != 5 {
		t.Errorf("the interrupted run returned %v:\n%s", err, &progress)
	}
	if !strings.Contains(output.String(), "the run ended early") {
		t.Errorf("the interrupted run printed no partial result:\n%s", &output)
	}
	if encoded, err := os.ReadFile(jsonPath); !json.Valid(encoded) {
		t.Errorf("the file of --json-file has %q, error %v", encoded, err)
	}
	assertCleanedUp(progress.String())
}

func TestDemoPassesOnACorrectCluster(t *testing.T) {
	testcluster.RunInParallel(t)
	command, assertCleanedUp := newRunCommand(t, "demo --serve=2s")
	output, err := command.CombinedOutput()
	if err != nil || !regexp.MustCompile(`(?s)no_leak +[1-9]\d* +0\n.*No promise was violated`).Match(output) {
		t.Errorf("demo returned %v:\n%s", err, output)
	}
	assertCleanedUp(string(output))
}

func TestDemoFailsOnAViolation(t *testing.T) {
	testcluster.MarkLongTest(t)
	testcluster.RunInParallel(t)
	directory := t.TempDir()
	planPath, scriptPath := filepath.Join(directory, "plan"), filepath.Join(directory, "genswitch")
	script := fmt.Sprintf("#!/bin/sh\n%s='%s' exec '%s' \"$@\"\n", fault.PlanFileVariable, planPath, testcluster.GetBinary(t))
	if err := errors.Join(fault.WritePlan(planPath, fault.Plan{Bugs: []fault.Bug{fault.ApplyOlderVersions}}), os.WriteFile(scriptPath, []byte(script), 0o700)); err != nil {
		t.Fatal(err)
	}
	command, assertCleanedUp := newRunCommand(t, "demo --serve=2s")
	command.Args = append(command.Args, "--binary", scriptPath)
	output, _ := command.CombinedOutput()
	if exitCode := command.ProcessState.ExitCode(); exitCode != 1 || !strings.Contains(string(output), "First violations of") {
		t.Errorf("demo exited with %d:\n%s", exitCode, output)
	}
	assertCleanedUp(string(output))
}

func TestUnevenProfileDelaysConnectionsAndStallsMachines(t *testing.T) {
	testcluster.MarkLongTest(t)
	if runtime.GOOS != "linux" {
		t.Skip("the profile requires Linux")
	}
	testcluster.RunInParallel(t)
	// Open-loop traffic would overload machines of one stalled core, and starve the parallel runs that share those cores.
	result := runBenchmark(t, "--profile=uneven --no-traffic --nodes=3 --routers=3 --partitions=3 --organizations=5 --cores=3")
	if delays := result.NetworkDelays; delays == nil || delays.P50 < time.Millisecond {
		t.Errorf("one-way delays %+v, expected a median of at least 1 ms", delays)
	}
	if len(result.SlowPeriods) < 2 || result.SlowPeriods[0].Stalled == 0 {
		t.Errorf("slow periods %+v, expected stalls of two machines", result.SlowPeriods)
	}
}
