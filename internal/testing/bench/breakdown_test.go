package bench

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/genswitch/genswitch/internal/testing/history"
	"github.com/genswitch/genswitch/internal/testing/workload"
)

// addBuildingMachine adds a machine that writes 1,000 MB in buildSeconds from second 10 on, and extends its segments from second 50 on.
func addBuildingMachine(r *machineRecorder, name string, buildSeconds int64, searchRate float64) {
	r.addMachine(name, remoteMonitor(name))
	for second := range int64(100) {
		megabytes := min(1000, max(0, second-10)*1000/buildSeconds)
		if megabytes == 1000 && second > 50 && buildSeconds < 40 {
			megabytes += second
		}
		r.addSample(r.machines[len(r.machines)-1], recordedSample{Machine: name, RunTime: time.Duration(second) * time.Second, machineSample: &machineSample{
			Time: time.Unix(second, 0), ProcessCount: 2, Counters: counters{usageSearchTime: searchRate * float64(second)},
			FileBytes: map[string]int64{"texts": 5e9, "generation 1": 2e9 + second, "generation 2": megabytes * 1e6},
		}})
	}
}

func TestBuildEndsOnEachMachineEvenAfterTheCutover(t *testing.T) {
	r := &breakdownRecorder{machines: new(machineRecorder)}
	addBuildingMachine(r.machines, "late:1", 80, 1)
	addBuildingMachine(r.machines, "first:1", 10, 1)
	addBuildingMachine(r.machines, "median:1", 20, 4)
	r.machines.addMachine("unreachable:1", remoteMonitor("unreachable:1"))
	r.addTransfer("build", "generation ", 10*time.Second, 40*time.Second, map[string]history.Time{"late:2": 91 * time.Second})
	breakdown := Breakdown{Transfers: []Transfer{r.transfers[0]()}}
	require.Contains(t, breakdown.formatTransfers(), "build\t30.0 s\t1000 MB\t4.0 s\t7.5\t20 s\t80 s\t80 s\t0 s\t4.00\n")
	busiest, ratio := breakdown.Transfers[0].Machines.findBusiestNode()
	require.Equal(t, "median:1", busiest.Name)
	require.InDelta(t, 2, ratio, 1e-9)
}

func TestWindowNamesAGeneratorThatBeginsItsQueriesLate(t *testing.T) {
	first, last := counterSample{generators: make([]workload.Counters, 3)}, counterSample{windowDuration, make([]workload.Counters, 3)}
	_, hasQueries := newWindow(first, last)
	require.False(t, hasQueries)
	const fastBucket, slowBucket = 16, 160 // 0.2 and 102 ms
	for i := range last.generators {
		last.generators[i].QueryLatencies[fastBucket], last.generators[i].SendDelays[fastBucket] = 100, 100
	}
	window, hasQueries := newWindow(first, last)
	require.True(t, hasQueries)
	require.False(t, window.isLimitedByGenerator())

	last.generators[1].QueryLatencies[slowBucket], last.generators[1].SendDelays[slowBucket] = 4, 4
	window, _ = newWindow(first, last)
	require.True(t, window.isLimitedByGenerator())
	require.Greater(t, window.GeneratorP99, 100*window.MedianGeneratorP99)
}

func TestWarningsAreCountedByMessageOverAllMachines(t *testing.T) {
	var warnings []Warning
	for machine, log := range map[string]string{
		"a": "time=1 level=INFO msg=started\ntime=2 level=WARN msg=\"slow \\\"disk\\\"\" delay=1s\npanic: x\n",
		"b": "time=3 level=WARN msg=\"slow \\\"disk\\\"\" delay=2s\ntime=4 level=WARN msg=\"slow \\\"disk\\\"\" delay=3s\n",
	} {
		path := filepath.Join(t.TempDir(), "log")
		require.NoError(t, os.WriteFile(path, []byte(log), 0o600))
		own, err := readWarnings([]string{path})
		require.NoError(t, err)
		for _, warning := range own {
			warning.ExampleMachine = machine
			warnings = append(warnings, warning)
		}
	}
	require.Equal(t, `3 times on 2 machines, most on b: time=3 level=WARN msg="slow \"disk\"" delay=2s
1 times on 1 machines, most on a: panic: x
`, formatWarnings(mergeWarnings(warnings)))
}

func TestScriptIsCheckedLineByLine(t *testing.T) {
	steps, err := os.ReadFile("../../../benchmarks/cluster/large.steps")
	require.NoError(t, err)
	require.NoError(t, CheckScript(string(steps)+"at 5m fault 30s a zone\r\nserve 0.5 1s\nskip\n"))
	for _, line := range []string{"serve 1/0 1s", "serve 0 1s", "serve 1", "job g2 1s", "job g2 1s 0s", "at soon drop", "at 1s", "settle"} {
		require.ErrorContains(t, CheckScript("drop\n"+line), line)
	}
}
