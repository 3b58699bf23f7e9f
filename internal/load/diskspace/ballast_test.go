package diskspace

import (
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

const largeDiskBytes = 1 << 30

// preallocatingFilesystem counts preallocated bytes as used.
type preallocatingFilesystem struct {
	vfs.FS
	availableBytes int64
	allocatedBytes map[string]int64
	// nextError fails the next allocation.
	nextError error
}

func newPreallocatingFilesystem(availableBytes int64) *preallocatingFilesystem {
	return &preallocatingFilesystem{FS: vfs.NewMem(), availableBytes: availableBytes, allocatedBytes: map[string]int64{}}
}

type preallocatingFile struct {
	vfs.File
	filesystem *preallocatingFilesystem
	name       string
}

func (f preallocatingFile) Preallocate(_, length int64) (err error) {
	if err, f.filesystem.nextError = f.filesystem.nextError, nil; err == nil {
		f.filesystem.setAllocation(f.name, length)
	}
	return err
}

func (f *preallocatingFilesystem) setAllocation(name string, byteCount int64) {
	f.availableBytes -= byteCount - f.allocatedBytes[name]
	f.allocatedBytes[name] = byteCount
}

func (f *preallocatingFilesystem) OpenReadWrite(name string, category vfs.DiskWriteCategory, _ ...vfs.OpenOption) (vfs.File, error) {
	file, err := f.FS.OpenReadWrite(name, category)
	return preallocatingFile{file, f, name}, err
}

func (f *preallocatingFilesystem) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	f.setAllocation(name, 0)
	return f.FS.Create(name, category)
}

func (f *preallocatingFilesystem) GetDiskUsage(string) (vfs.DiskUsage, error) {
	return vfs.DiskUsage{AvailBytes: uint64(f.availableBytes), TotalBytes: largeDiskBytes}, nil
}

// startBallast makes the calls of a node that starts.
func startBallast(t *testing.T, filesystem vfs.FS) *Ballast {
	ballast := &Ballast{FS: filesystem}
	require.NoError(t, (&Ballast{FS: filesystem}).FreeForStart())
	require.NoError(t, ballast.AdjustAllocation(0, false))
	return ballast
}

func TestBallastIsFreedOnlyForAnErasureOnAFullDisk(t *testing.T) {
	const workBytes, ballastBytes = 20 << 20, 48 << 20
	filesystem := newPreallocatingFilesystem(0)
	ballast := Ballast{FS: filesystem}
	for index, step := range []struct {
		availableBytes, expectedBytes, expectedFreedBytes int64
		isNeeded                                          bool
	}{
		{largeDiskBytes, largeDiskBytes - ballastBytes - startBallastBytes, 0, true},
		{0, 0, 0, false},
		{0, ballastBytes, ballastBytes, true},
		{ballastBytes, ballastBytes, ballastBytes, false},
		{largeDiskBytes, largeDiskBytes - ballastBytes, 0, false},
	} {
		filesystem.availableBytes = step.availableBytes
		require.NoError(t, ballast.AdjustAllocation(workBytes, step.isNeeded))
		require.Equal(t, step.expectedBytes, filesystem.availableBytes, "step=%d", index)
		require.EqualValues(t, step.expectedFreedBytes, ballast.GetFreedBytes(), "step=%d", index)
		inodeNames, _ := filesystem.List(inodeBallastName) // A freed ballast has no directory.
		require.Equal(t, step.expectedFreedBytes == 0, len(inodeNames) == ballastInodeCount, "step=%d", index)
	}
}

func TestFewFreeInodesCountAsLittleSpace(t *testing.T) {
	usage := Usage{AvailableBytes: 100 << 30, TotalBytes: 200 << 30}
	for freeCount, expected := range map[uint64]Level{0: LevelExhausted, ballastInodeCount: LevelExhausted, lowInodeCount: LevelAll} {
		require.Equal(t, expected, usage.limitToInodes(freeCount, 1e6).GetLevel(0), "freeCount=%d", freeCount)
	}
	require.Equal(t, usage, usage.limitToInodes(0, 0))
}

func TestRestartedBallastCountsFreedBytesOnlyIfItWasEverAllocated(t *testing.T) {
	for initialBytes, expectedFreedBytes := range map[int64]uint64{largeDiskBytes: minBallastBytes, 1 << 20: 0} {
		filesystem := newPreallocatingFilesystem(initialBytes)
		var ballast Ballast
		for range 3 {
			ballast = Ballast{FS: filesystem}
			require.NoError(t, ballast.AdjustAllocation(0, true))
			filesystem.availableBytes = 1 << 20
		}
		require.Equal(t, expectedFreedBytes, ballast.GetFreedBytes())
	}
}

func TestStartOnFullDiskKeepsTheErasureBallastAndReservesNothing(t *testing.T) {
	filesystem := newPreallocatingFilesystem(largeDiskBytes)
	startBallast(t, filesystem)
	filesystem.availableBytes = 0
	ballast := startBallast(t, filesystem)
	require.Zero(t, ballast.GetFreedBytes())
	require.EqualValues(t, startBallastBytes, filesystem.availableBytes)

	filesystem.availableBytes = 0
	require.NoError(t, ballast.AdjustAllocation(0, true))
	require.EqualValues(t, minBallastBytes, filesystem.availableBytes)
	require.EqualValues(t, minBallastBytes, startBallast(t, filesystem).GetFreedBytes(), "the reservation survives a restart")

	filesystem.availableBytes = largeDiskBytes
	require.Zero(t, startBallast(t, filesystem).GetFreedBytes())
	filesystem.availableBytes = 0
	require.Zero(t, startBallast(t, filesystem).GetFreedBytes())
}

func TestSecondStartOnFullDiskReservesTheErasureBallast(t *testing.T) {
	filesystem := newPreallocatingFilesystem(largeDiskBytes)
	startBallast(t, filesystem)
	for _, expectedFreedBytes := range []uint64{0, minBallastBytes} {
		filesystem.availableBytes = 0
		require.Equal(t, expectedFreedBytes, startBallast(t, filesystem).GetFreedBytes())
		require.EqualValues(t, max(expectedFreedBytes, startBallastBytes), filesystem.availableBytes)
	}
}

func TestFailedAllocationIsRepeatedUnlessItIsUnsupported(t *testing.T) {
	for failure, expectedBytes := range map[error]int64{syscall.EINTR: minBallastBytes, syscall.ENOSPC: minBallastBytes, syscall.EOPNOTSUPP: 0} {
		filesystem := newPreallocatingFilesystem(largeDiskBytes)
		filesystem.nextError = failure
		ballast := Ballast{FS: filesystem}
		require.ErrorIs(t, ballast.AdjustAllocation(0, false), failure)
		require.NoError(t, ballast.AdjustAllocation(0, false))
		require.Equal(t, expectedBytes, filesystem.allocatedBytes[erasureBallastName], "failure=%v", failure)
	}
}

func TestFailedAllocationKeepsTheReservation(t *testing.T) {
	filesystem := newPreallocatingFilesystem(largeDiskBytes)
	ballast := startBallast(t, filesystem)
	filesystem.availableBytes = 0
	require.NoError(t, ballast.AdjustAllocation(0, true))
	filesystem.availableBytes, filesystem.nextError = largeDiskBytes, syscall.EINTR
	require.ErrorIs(t, ballast.AdjustAllocation(0, false), syscall.EINTR)
	require.EqualValues(t, minBallastBytes, ballast.GetFreedBytes())
}
