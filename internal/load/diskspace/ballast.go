package diskspace

import (
	"errors"
	"io/fs"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"
)

const (
	ballastName = "ballast"
	// minBallastBytes covers the permission changes that were admitted before an erasure, in the log and twice in tables.
	minBallastBytes = 32 << 20
	// The ballast grows in steps of ballastStepBytes, up to minReserveBytes.
	ballastStepBytes = 8 << 20
)

// Ballast is an empty file with preallocated blocks. Unlike the reserve, they are safe from other programs, so a
// node on a disk without a free byte can still record a deletion. It is not safe for concurrent use.
type Ballast struct {
	FS        vfs.FS
	Directory string

	allocatedBytes, freedBytes uint64
}

// GetFreedBytes returns the free space that replaces the blocks until they are allocated again. Only erasures may use it.
func (b *Ballast) GetFreedBytes() uint64 { return b.freedBytes }

// AdjustAllocation frees the blocks if isNeeded and the disk lacks about workBytes, and otherwise allocates those outside the reserve.
// A node also runs without them, as on a filesystem that cannot preallocate, so a failed allocation is not repeated.
func (b *Ballast) AdjustAllocation(workBytes uint64, isNeeded bool) error {
	usage, err := Measure(b.FS, b.Directory)
	path, targetBytes := b.FS.PathJoin(b.Directory, ballastName), min(minBallastBytes+workBytes/ballastStepBytes*ballastStepBytes, minReserveBytes)
	switch {
	case err == nil && isNeeded && usage.AvailableBytes < targetBytes:
		// The file stays, so that a later process knows that a part of the free space was the ballast.
		if _, err := b.FS.Stat(path); errors.Is(err, fs.ErrNotExist) {
			return nil
		}
		b.allocatedBytes, b.freedBytes = 0, max(b.freedBytes, b.allocatedBytes, minBallastBytes)
		file, err := b.FS.Create(path, vfs.WriteCategoryUnspecified)
		if err != nil {
			return err
		}
		return file.Close()
	case err == nil && b.allocatedBytes < targetBytes && usage.AvailableBytes > usage.getReserveBytes()+targetBytes-b.allocatedBytes:
		b.allocatedBytes, b.freedBytes = targetBytes, 0
		file, err := b.FS.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
		if err != nil {
			return err
		}
		return errors.Join(file.Preallocate(0, int64(targetBytes)), file.Close())
	case b.allocatedBytes == 0 && b.freedBytes == 0 && b.hasFileWithoutBlocks(path):
		b.freedBytes = minBallastBytes
	}
	return nil
}

func (b *Ballast) hasFileWithoutBlocks(path string) bool {
	info, err := b.FS.Stat(path)
	if err != nil {
		return false
	}
	const blockBytes = 512
	status, hasStatus := info.Sys().(*syscall.Stat_t)
	return hasStatus && status.Blocks*blockBytes < ballastStepBytes
}
