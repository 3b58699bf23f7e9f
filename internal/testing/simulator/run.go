// Package simulator runs real nodes and routers in one process, with virtual time and an order of goroutines that a seed
// determines. It needs a patched standard library, which checks/simulate supplies. docs/development/simulator.md describes it.
//
// Only one goroutine runs at a time, until it blocks or takes a mutex, so this package needs no locks.
package simulator

import (
	"fmt"
	"os"
	"os/exec"
	"regexp"
	"strings"
	"testing"
	"testing/cryptotest"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

// Directory is the empty working directory of a simulation. Its name is the same in every run, since names decide the order of maps.
const Directory = "/proc/self/cwd"

// childVariable marks the process that executes a simulation.
const childVariable = "GENSWITCH_SIMULATION"

// childTimeout is in real time. It ends a simulation in which a goroutine never blocks.
const childTimeout = 20 * time.Minute

var summaryPattern = regexp.MustCompile(`simulated (\S+) in (\d+ steps, ending in state [0-9a-f]+)`)

// Summary describes a simulation that has passed.
type Summary struct {
	VirtualDuration time.Duration
	// FinalState differs between two runs unless they have made the same steps.
	FinalState string
}

// Run calls simulate in a simulation, and fails t if that fails. It skips t unless IsEnabled.
//
// Each simulation has a process of its own, which runs the test again up to its first call of Run. The directory of a failed one is kept.
func Run(t *testing.T, seed uint64, simulate func(*testing.T)) Summary {
	if !IsEnabled {
		t.Skip("needs checks/simulate")
	}
	if os.Getenv(childVariable) != "" {
		runInBubble(t, seed, simulate)
	}
	directory, err := os.MkdirTemp("", fmt.Sprintf("genswitch-simulation-%d-", seed))
	require.NoError(t, err)
	executable, err := os.Executable()
	require.NoError(t, err)
	pattern := "^" + strings.ReplaceAll(regexp.QuoteMeta(t.Name()), "/", "$/^") + "$"
	child := exec.CommandContext(t.Context(), executable, append(os.Args[1:], "-test.v", "-test.count=1", "-test.testlogfile=",
		"-test.paniconexit0=false", "-test.run="+pattern, "-test.timeout="+childTimeout.String())...)
	child.Dir, child.Env = directory, append(os.Environ(), childVariable+"=1", "GOMAXPROCS=1", "TMPDIR="+Directory)
	output, err := child.CombinedOutput()
	match := summaryPattern.FindStringSubmatch(string(output))
	if err != nil || match == nil {
		t.Fatalf("the simulation in %s has failed (%v):\n%s", directory, err, output)
	}
	t.Logf("%s", output)
	duration, err := time.ParseDuration(match[1])
	require.NoError(t, err)
	require.NoError(t, os.RemoveAll(directory))
	return Summary{duration, match[2]}
}

// runInBubble exits, because a bubble cannot end while killed goroutines remain.
func runInBubble(t *testing.T, seed uint64, simulate func(*testing.T)) {
	cryptotest.SetGlobalRandom(t, seed)
	synctest.Test(t, func(t *testing.T) { //nolint:forbidigo // The simulator runs without the race detector.
		startTime := time.Now()
		startScheduler(seed, 2<<(seed%2), newExecution().goroutines)
		installHooks(dialAddress, listenAtAddress, func() *faultState { return getExecution().faults })
		vfs.Default = filesystem{vfs.Default}
		t.Cleanup(func() {
			stepCount, randomState := getSchedulerState()
			t.Logf("simulated %s in %d steps, ending in state %x\n", time.Since(startTime), stepCount, randomState)
			if t.Failed() {
				os.Exit(1)
			}
			os.Exit(0)
		})
		simulate(t)
	})
}

// MarkParallel is t.Parallel, except in the process of a simulation, whose random numbers exclude that.
func MarkParallel(t *testing.T) {
	if os.Getenv(childVariable) == "" {
		t.Parallel()
	}
}
