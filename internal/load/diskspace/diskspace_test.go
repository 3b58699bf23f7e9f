package diskspace

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

// exhaustedFilesystem reports no available bytes.
type exhaustedFilesystem struct {
	vfs.FS
	totalBytes uint64
}

func (f exhaustedFilesystem) GetDiskUsage(string) (vfs.DiskUsage, error) {
	return vfs.DiskUsage{TotalBytes: f.totalBytes}, nil
}

func TestFilesystemWithoutSizeIsNotFull(t *testing.T) {
	for totalBytes, hasSpace := range map[uint64]bool{0: true, 2 << 30: false} {
		usage, err := Measure(exhaustedFilesystem{totalBytes: totalBytes}, "data")
		require.NoError(t, err)
		require.Equal(t, hasSpace, usage.AllowsEdits())
		require.Equal(t, hasSpace, usage.GetBuildBytes() > 0)
	}
}
