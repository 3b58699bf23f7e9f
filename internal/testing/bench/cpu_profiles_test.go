package bench

import (
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"testing"

	"github.com/google/pprof/profile"
	"github.com/stretchr/testify/require"
)

// startProfiledMachine returns a monitor whose node has a CPU profile of sampleCount samples, and which has no router.
func startProfiledMachine(t *testing.T, sampleCount int64) remoteMonitor {
	unit, location := &profile.ValueType{Type: "samples", Unit: "count"}, &profile.Location{ID: 1, Address: 1}
	node := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		_ = (&profile.Profile{SampleType: []*profile.ValueType{unit}, PeriodType: unit, Location: []*profile.Location{location},
			Sample: []*profile.Sample{{Location: []*profile.Location{location}, Value: []int64{sampleCount}}}}).Write(w)
	}))
	t.Cleanup(node.Close)
	monitor := httptest.NewServer((&MachineMonitor{NodeProfileAddress: node.Listener.Addr().String()}).NewHandler())
	t.Cleanup(monitor.Close)
	return remoteMonitor(monitor.Listener.Addr().String())
}

func TestProfilesOfAllMachinesAreSummedAndTheBusiestIsKept(t *testing.T) {
	recorder, directory := profileRecorder{encoded: map[string][][]byte{}}, t.TempDir()
	for _, sampleCount := range []int64{3, 7, 5} {
		machine := startProfiledMachine(t, sampleCount)
		recorder.fetchProfile(t.Context(), "nodes", machine, "node")
		recorder.fetchProfile(t.Context(), "routers", machine, "router")
	}
	require.NoError(t, recorder.writeProfiles(directory))
	entries, err := os.ReadDir(directory)
	require.NoError(t, err)
	sampleCounts := map[string]int{}
	for _, entry := range entries {
		encoded, err := os.ReadFile(filepath.Join(directory, entry.Name()))
		require.NoError(t, err)
		parsed, err := profile.ParseData(encoded)
		require.NoError(t, err)
		sampleCounts[entry.Name()] = countProfileSamples(parsed)
	}
	require.Equal(t, map[string]int{"nodes.pprof": 15, "nodes-busiest.pprof": 7}, sampleCounts)
}
