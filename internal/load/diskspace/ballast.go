package diskspace

import (
	"errors"

	"github.com/cockroachdb/pebble/v2/vfs"
)

const (
	ballastName = "ballast"
	// reservationName tells a later process that an erasure has freed the ballast.
	reservationName = "ballast.reserved"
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
		if !b.hasFile(ballastName) {
			return nil
		}
		b.allocatedBytes, b.freedBytes = 0, max(b.freedBytes, b.allocatedBytes, minBallastBytes)
		return errors.Join(b.createEmptyFile(ballastName), b.createEmptyFile(reservationName))
	case err == nil && b.allocatedBytes < targetBytes && usage.AvailableBytes > usage.getReserveBytes()+targetBytes-b.allocatedBytes:
		b.allocatedBytes, b.freedBytes = targetBytes, 0
		file, err := b.FS.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
		if err != nil {
			return err
		}
		return errors.Join(file.Preallocate(0, int64(targetBytes)), file.Close(), b.FS.RemoveAll(b.FS.PathJoin(b.Directory, reservationName)))
	case b.allocatedBytes == 0 && b.freedBytes == 0 && b.hasFile(reservationName):
		b.freedBytes = minBallastBytes
	}
	return nil
}

// FreeForStart frees the blocks on a full disk, without reserving their space.
func (b *Ballast) FreeForStart() error {
	if usage, err := Measure(b.FS, b.Directory); err == nil && usage.AvailableBytes < minBallastBytes && b.hasFile(ballastName) {
		return b.createEmptyFile(ballastName)
	}
	return nil
}

func (b *Ballast) hasFile(name string) bool {
	_, err := b.FS.Stat(b.FS.PathJoin(b.Directory, name))
	return err == nil
}

func (b *Ballast) createEmptyFile(name string) error {
	file, err := b.FS.Create(b.FS.PathJoin(b.Directory, name), vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	return file.Close()
}
