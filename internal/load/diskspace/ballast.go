package diskspace

import (
	"errors"

	"github.com/cockroachdb/pebble/v2/vfs"
)

const (
	ballastName = "ballast"
	// The ballast grows in steps of ballastStepBytes, up to minReserveBytes.
	ballastStepBytes = 8 << 20
)

// Ballast is an empty file with preallocated blocks. Unlike the reserve, they are safe from other programs, so a
// node on a disk without a free byte can still record a deletion. It is not safe for concurrent use.
type Ballast struct {
	FS        vfs.FS
	Directory string

	allocatedBytes uint64
}

// AdjustAllocation frees the blocks if isNeeded and the disk lacks about workBytes, and otherwise allocates those outside the reserve.
// A node also runs without them, as on a filesystem that cannot preallocate, so a failed allocation is not repeated.
func (b *Ballast) AdjustAllocation(workBytes uint64, isNeeded bool) error {
	usage, err := Measure(b.FS, b.Directory)
	path, targetBytes := b.FS.PathJoin(b.Directory, ballastName), min((workBytes/ballastStepBytes+1)*ballastStepBytes, minReserveBytes)
	switch {
	case err == nil && isNeeded && usage.AvailableBytes < targetBytes:
		b.allocatedBytes = 0
		return b.FS.RemoveAll(path)
	case err == nil && b.allocatedBytes < targetBytes && usage.AvailableBytes > usage.getReserveBytes()+targetBytes-b.allocatedBytes:
		b.allocatedBytes = targetBytes
		file, err := b.FS.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
		if err != nil {
			return err
		}
		return errors.Join(file.Preallocate(0, int64(targetBytes)), file.Close())
	}
	return nil
}
