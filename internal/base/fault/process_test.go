package fault

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"
)

func runGo(t *testing.T, arguments ...string) string {
	t.Helper()
	output, err := exec.Command("go", arguments...).CombinedOutput()
	if err != nil {
		t.Fatalf("go %v: %v\n%s", arguments, err, output)
	}
	return string(output)
}

// probeProcess is a running testdata/probe that was started with several faults in its plan.
type probeProcess struct {
	binaryPath, planPath, dataPath string
	readObservation                func() string
	killAndReadData                func() string
}

func startProbe(t *testing.T, buildTags string) probeProcess {
	directory := t.TempDir()
	probe := probeProcess{binaryPath: filepath.Join(directory, "probe"), planPath: filepath.Join(directory, "plan"), dataPath: filepath.Join(directory, "data")}
	runGo(t, "build", "-tags="+buildTags, "-o", probe.binaryPath, "./testdata/probe")
	planErr := WritePlan(probe.planPath, Plan{Bugs: []Bug{SkipGate}, ClockOffset: time.Hour, BufferUnsyncedWrites: true})
	command := exec.CommandContext(t.Context(), probe.binaryPath, probe.dataPath)
	command.Env = append(os.Environ(), PlanFileVariable+"="+probe.planPath)
	input, inputErr := command.StdinPipe()
	output, outputErr := command.StdoutPipe()
	if err := errors.Join(planErr, inputErr, outputErr, command.Start()); err != nil {
		t.Fatal(err)
	}
	lines := bufio.NewScanner(output)
	probe.readObservation = func() string {
		_, _ = fmt.Fprintln(input)
		lines.Scan()
		return lines.Text()
	}
	probe.killAndReadData = func() string {
		_ = command.Process.Kill()
		_ = command.Wait()
		data, err := os.ReadFile(probe.dataPath)
		if err != nil {
			t.Fatal(err)
		}
		return string(data)
	}
	return probe
}

func assertEqual(t *testing.T, actual, expected string) {
	t.Helper()
	if actual != expected {
		t.Errorf("actual %q, expected %q", actual, expected)
	}
}

func waitForPlan(path string, timeout time.Duration) error {
	ctx, cancel := context.WithTimeout(context.Background(), timeout)
	defer cancel()
	return WaitUntilLoaded(ctx, path)
}

// faultSymbols has a symbol from each file that the build tag adds.
var faultSymbols = []string{"fault.reloadPlan", "fault.relayStream", "fault.(*faultyFile).WriteAt", "fault.bufferWrite", "fault.reserveDiskSpace"}

func assertFaultSymbols(t *testing.T, binaryPath string, expected bool) {
	symbols := runGo(t, "tool", "nm", binaryPath)
	for _, symbol := range faultSymbols {
		if actual := strings.Contains(symbols, symbol); actual != expected {
			t.Errorf("presence of symbol %s is %t, expected %t", symbol, actual, expected)
		}
	}
}

func TestFaultBuildFollowsThePlanFile(t *testing.T) {
	probe := startProbe(t, "faults")
	assertEqual(t, probe.readObservation(), "injected=true offset=1h0m0s relayed=true")
	if err := errors.Join(WritePlan(probe.planPath, Plan{}), waitForPlan(probe.planPath, time.Minute)); err != nil {
		t.Fatal(err)
	}
	assertEqual(t, probe.readObservation(), "injected=false offset=0s relayed=true")
	assertEqual(t, probe.killAndReadData(), "synced")
	assertFaultSymbols(t, probe.binaryPath, true)
}

func TestReleaseBuildHasNoFaults(t *testing.T) {
	probe := startProbe(t, "")
	assertEqual(t, probe.readObservation(), "injected=false offset=0s relayed=false")
	if err := waitForPlan(probe.planPath, 10*pollInterval); !errors.Is(err, context.DeadlineExceeded) {
		t.Errorf("waiting for the plan returned %v, expected a timeout", err)
	}
	assertEqual(t, probe.killAndReadData(), "synced unsynced")
	assertFaultSymbols(t, probe.binaryPath, false)
}
