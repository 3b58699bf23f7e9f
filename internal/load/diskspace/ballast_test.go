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

func (f *preallocatingFilesystem) GetDiskUsage(directory string) (vfs.DiskUsage, error) {
	names, err := f.List(directory)
	return vfs.DiskUsage{AvailBytes: uint64(f.capacityBytes - int64(len(names))*f.allocatedBytes), TotalBytes: 1 << 30}, err
}

func TestBallastIsFreedOnlyForAnErasureOnAFullDisk(t *testing.T) {
	const workBytes, ballastBytes = 20 << 20, 24 << 20
	filesystem := &preallocatingFilesystem{FS: vfs.NewMem()}
	ballast := Ballast{FS: filesystem, Directory: "/"}
	for index, step := range []struct {
		capacityBytes, expectedBytes int64
		isNeeded                     bool
	}{
		{1 << 30, 1<<30 - ballastBytes, true},
		{ballastBytes, 0, false},
		{ballastBytes, ballastBytes, true},
		{ballastBytes, ballastBytes, false},
		{1 << 30, 1<<30 - ballastBytes, false},
	} {
		filesystem.capacityBytes = step.capacityBytes
		require.NoError(t, ballast.AdjustAllocation(workBytes, step.isNeeded))
		usage, err := Measure(filesystem, "/")
		require.NoError(t, err)
		require.EqualValues(t, step.expectedBytes, usage.AvailableBytes, "step=%d", index)
	}
}
