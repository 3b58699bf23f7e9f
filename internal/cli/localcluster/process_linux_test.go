package localcluster

import (
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func TestProcessKeepsAffinityAndReportsOnlyUnrequestedExit(t *testing.T) {
	var allowed unix.CPUSet
	require.NoError(t, unix.SchedGetaffinity(0, &allowed))
	cpu := 0
	for !allowed.IsSet(cpu) {
		cpu++
	}
	sleep, err := exec.LookPath("sleep")
	require.NoError(t, err)
	exits := make(chan error, 8)
	process := &Process{
		Argv:    []string{sleep, "600"},
		LogPath: filepath.Join(t.TempDir(), "log"),
		cpus:    []int{cpu},
		onExit:  func(_ *Process, err error) { exits <- err },
	}
	for range 2 {
		require.NoError(t, process.Restart())
		var actual unix.CPUSet
		require.NoError(t, unix.SchedGetaffinity(process.GetPID(), &actual))
		if actual.Count() != 1 || !actual.IsSet(cpu) {
			t.Fatalf("the process may use %d CPUs, expected only CPU %d", actual.Count(), cpu)
		}
	}
	require.NoError(t, process.Pause())
	require.NoError(t, process.Terminate())
	if process.IsRunning() || len(exits) > 0 {
		t.Fatalf("running=%t with %d reported exits, expected neither", process.IsRunning(), len(exits))
	}

	require.NoError(t, process.Restart())
	require.NoError(t, syscall.Kill(process.GetPID(), syscall.SIGKILL))
	if err := <-exits; !strings.Contains(err.Error(), "killed") {
		t.Fatalf("reported exit is %v, expected it to name the signal", err)
	}
	require.NoError(t, process.stopPermanently(syscall.SIGKILL))
	if process.Restart() == nil {
		t.Fatal("a process restarted after its cluster stopped")
	}
}
