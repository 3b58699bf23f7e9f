package bench

import (
	"context"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strconv"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestMonitorReportsTheProcessOfAPIDFile(t *testing.T) {
	monitor := &MachineMonitor{NodePIDPath: filepath.Join(t.TempDir(), "node.pid"), ProbeDirectory: t.TempDir()}
	server := httptest.NewServer(monitor.NewHandler())
	defer server.Close()
	sample, err := remoteMonitor(server.Listener.Addr().String()).takeSample(t.Context())
	require.NoError(t, err)
	require.Zero(t, sample.ProcessCount)
	require.NotContains(t, sample.Counters, usageNodes)

	require.NoError(t, os.WriteFile(monitor.NodePIDPath, []byte(strconv.Itoa(os.Getpid())+"\n"), 0o600))
	sample, err = remoteMonitor(server.Listener.Addr().String()).takeSample(t.Context())
	require.NoError(t, err)
	require.Equal(t, 1, sample.ProcessCount)
	require.Contains(t, sample.Counters, usageNodes)
	require.Positive(t, sample.SyncDuration)

	require.NoError(t, os.Remove(monitor.ProbeDirectory), "the probe must leave no file")
	require.ErrorIs(t, monitor.CheckSampling(t.Context()), os.ErrNotExist)
}

func TestServingCoresOmitPhaseBoundariesRestartsAndGenerators(t *testing.T) {
	r := &machineRecorder{stopSampling: func() {}}
	for _, processCount := range []int{2, 2, 0} {
		r.addMachine(strconv.Itoa(len(r.machines)), nil)
		for second, reading := range []struct {
			phaseName                  string
			nodeSeconds, routerSeconds float64
		}{{loadPhase, 0, 0}, {warmUpPhase, 100, 10}, {warmUpPhase, 102, 10.5}, {warmUpPhase, 1, 11}, {warmUpPhase, 2, 11.5}, {"build", 200, 20}} {
			sample := &machineSample{Time: time.Unix(int64(second), 0), ProcessCount: processCount,
				Counters: counters{usageNodes: reading.nodeSeconds, usageRouters: reading.routerSeconds}}
			r.addSample(r.machines[len(r.machines)-1], recordedSample{Phase: reading.phaseName, machineSample: sample})
		}
	}
	require.False(t, r.isClusterIdle())
	require.Equal(t, "Cores for the live load, of 16: 4.00 with one generation\n", formatServingCores(r.collectPhases(), 16))
}

func TestMonitorTimesRoundTripsToItsPeer(t *testing.T) {
	peer := httptest.NewServer(new(MachineMonitor).NewHandler())
	defer peer.Close()
	monitor := &MachineMonitor{ProbeDirectory: t.TempDir(), PeerAddress: peer.Listener.Addr().String()}
	ctx, cancel := context.WithCancel(t.Context())
	var prober sync.WaitGroup
	defer prober.Wait()
	defer cancel()
	prober.Go(func() { monitor.ProbePeer(ctx) })
	require.Eventually(t, func() bool {
		sample, err := monitor.takeSample(ctx)
		return err == nil && len(sample.PeerRoundTrips) > 0 && sample.PeerRoundTrips[0] > 0
	}, time.Minute, peerProbeInterval)
}
