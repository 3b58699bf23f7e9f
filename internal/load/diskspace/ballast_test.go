package diskspace

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

// preallocatingFilesystem has one file, whose preallocated bytes count as used.
type preallocatingFilesystem struct {
	vfs.FS
	capacityBytes, allocatedBytes int64
}

type preallocatingFile struct {
	vfs.File
	allocatedBytes *int64
}

func (f preallocatingFile) Preallocate(_, length int64) error {
	*f.allocatedBytes = length
	return nil
}

func (f *preallocatingFilesystem) OpenReadWrite(name string, category vfs.DiskWriteCategory, _ ...vfs.OpenOption) (vfs.File, error) {
	file, err := f.FS.OpenReadWrite(name, category)
	return preallocatingFile{file, &f.allocatedBytes}, err
}

func (f *preallocatingFilesystem) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	f.allocatedBytes = 0
	return f.FS.Create(name, category)
}

func (f *preallocatingFilesystem) GetDiskUsage(directory string) (vfs.DiskUsage, error) {
	names, err := f.List(directory)
	return vfs.DiskUsage{AvailBytes: uint64(f.capacityBytes - int64(len(names))*f.allocatedBytes), TotalBytes: 1 << 30}, err
}

func TestBallastIsFreedOnlyForAnErasureOnAFullDisk(t *testing.T) {
	const workBytes, ballastBytes = 20 << 20, 48 << 20
	filesystem := &preallocatingFilesystem{FS: vfs.NewMem()}
	ballast := Ballast{FS: filesystem, Directory: "/"}
	for index, step := range []struct {
		capacityBytes, expectedBytes, expectedFreedBytes int64
		isNeeded                                         bool
	}{
		{1 << 30, 1<<30 - ballastBytes, 0, true},
		{ballastBytes, 0, 0, false},
		{ballastBytes, ballastBytes, ballastBytes, true},
		{ballastBytes, ballastBytes, ballastBytes, false},
		{1 << 30, 1<<30 - ballastBytes, 0, false},
	} {
		filesystem.capacityBytes = step.capacityBytes
		require.NoError(t, ballast.AdjustAllocation(workBytes, step.isNeeded))
		usage, err := Measure(filesystem, "/")
		require.NoError(t, err)
		require.EqualValues(t, step.expectedBytes, usage.AvailableBytes, "step=%d", index)
		require.EqualValues(t, step.expectedFreedBytes, ballast.GetFreedBytes(), "step=%d", index)
	}
}

func TestRestartedBallastCountsFreedBytesOnlyIfItWasEverAllocated(t *testing.T) {
	for initialCapacityBytes, expectedFreedBytes := range map[int64]uint64{1 << 30: minBallastBytes, 1 << 20: 0} {
		filesystem := &preallocatingFilesystem{FS: vfs.NewMem(), capacityBytes: initialCapacityBytes}
		var ballast Ballast
		for range 3 {
			ballast = Ballast{FS: filesystem, Directory: "/"}
			require.NoError(t, ballast.AdjustAllocation(0, true))
			filesystem.capacityBytes = filesystem.allocatedBytes + 1<<20
		}
		require.Equal(t, expectedFreedBytes, ballast.GetFreedBytes())
	}
}

func TestOnlyAnErasureReservesTheBallastAcrossRestarts(t *testing.T) {
	filesystem := &preallocatingFilesystem{FS: vfs.Default, capacityBytes: 1 << 30}
	ballast := Ballast{FS: filesystem, Directory: t.TempDir()}
	require.NoError(t, ballast.AdjustAllocation(0, false))
	restartBallast := func(capacityBytes int64) uint64 {
		ballast, filesystem.capacityBytes = Ballast{FS: filesystem, Directory: ballast.Directory}, capacityBytes
		require.NoError(t, ballast.FreeForStart())
		require.NoError(t, ballast.AdjustAllocation(0, false))
		return ballast.GetFreedBytes()
	}
	require.Zero(t, restartBallast(minBallastBytes))
	require.Zero(t, filesystem.allocatedBytes)

	require.NoError(t, ballast.AdjustAllocation(ballastStepBytes, true))
	require.EqualValues(t, minBallastBytes, restartBallast(2*minBallastBytes))

	require.Zero(t, restartBallast(1<<30))
	require.Zero(t, restartBallast(minBallastBytes))
}
