package cli

import (
	"os"
	"os/exec"
	"runtime"
	"testing"

	"github.com/prometheus/procfs"
	"github.com/stretchr/testify/require"

	"github.com/genswitch/genswitch/internal/load/pressure"
)

func TestReservingTheHeapDoesNotTouchIt(t *testing.T) {
	const childVariable, reservedBytes = "GENSWITCH_TEST_RESERVES_HEAP", minHugeHeapLimitBytes / hugeHeapDivisor
	if pressure.GetMemoryLimit() < minHugeHeapLimitBytes {
		t.Skip("the memory limit allows no reservation")
	}
	if os.Getenv(childVariable) != "" {
		// This leaves used pages at the end of the heap.
		runtime.KeepAlive(make([]byte, 32<<20))
		runtime.GC()
		reserveHugeHeap(reservedBytes)
		process, err := procfs.Self()
		require.NoError(t, err)
		usage, err := process.NewStatus()
		require.NoError(t, err)
		require.Less(t, usage.VmHWM, uint64(reservedBytes/2))
		return
	}
	child := exec.Command(os.Args[0], "-test.run", t.Name())
	child.Env = append(os.Environ(), childVariable+"=1")
	output, err := child.CombinedOutput()
	require.NoError(t, err, "%s", output)
}
