package diskspace

import (
	"errors"
	"strconv"

	"github.com/cockroachdb/pebble/v2/vfs"
)

const (
	erasureBallastName = "ballast"
	startBallastName   = "ballast.start"
	// inodeBallastName is a directory of ballastInodeCount empty files, which belong to the erasure ballast.
	inodeBallastName, ballastInodeCount = "ballast.inodes", 64
	// reservationName tells a later process that the erasure ballast is freed.
	reservationName = "ballast.reserved"
	// minBallastBytes covers the permission changes that were admitted before an erasure, in the log and twice in tables.
	minBallastBytes = 32 << 20
	// The erasure ballast grows in steps of ballastStepBytes, up to minReserveBytes.
	ballastStepBytes = 8 << 20
	// Permission changes can fill startBallastBytes with log entries, which an erasure must then write to tables.
	startBallastBytes = minBallastBytes / 2
	// With less than minStartBytes free, the store and the log may fail to open.
	minStartBytes = 4 << 20
)

// Ballast is two empty files with preallocated blocks, and some inodes. Unlike the reserve, they are safe from other programs, so a node on a disk
// without a free byte can still start, and record an erasure. Permission changes may use the space of the start ballast,
// but never that of the erasure ballast. It is not safe for concurrent use.
type Ballast struct {
	FS        vfs.FS
	Directory string

	// erasureBytes and startBytes are the sizes that this process has allocated.
	erasureBytes, startBytes uint64
	freedBytes               uint64
	hasInodes                bool
	// isUnsupported means that the filesystem cannot preallocate.
	isUnsupported bool
}

// GetFreedBytes returns the free space that replaces the erasure ballast until it is allocated again. Only erasures may use it.
func (b *Ballast) GetFreedBytes() uint64 { return b.freedBytes }

// AdjustAllocation frees the erasure ballast if isNeeded and the disk lacks about workBytes. Otherwise it allocates each ballast
// that fits outside the reserve. The next call repeats a failed allocation, unless the filesystem does not support it.
func (b *Ballast) AdjustAllocation(workBytes uint64, isNeeded bool) error {
	targetBytes := min(minBallastBytes+workBytes/ballastStepBytes*ballastStepBytes, minReserveBytes)
	if isNeeded && b.lacksSpace(targetBytes) {
		return b.freeErasureBallast()
	}
	if b.erasureBytes == 0 && b.freedBytes == 0 && b.hasFile(reservationName) {
		b.freedBytes = minBallastBytes
	}
	if err := b.growFile(erasureBallastName, &b.erasureBytes, targetBytes); err != nil || b.erasureBytes == 0 {
		return err
	}
	if err := b.allocateInodes(); err != nil {
		return err
	}
	if b.freedBytes > 0 {
		if err := b.FS.RemoveAll(b.FS.PathJoin(b.Directory, reservationName)); err != nil {
			return err
		}
		b.freedBytes = 0
	}
	return b.growFile(startBallastName, &b.startBytes, startBallastBytes)
}

// FreeForStart frees the start ballast on a full disk. If an earlier start has used that up, it also frees the
// erasure ballast, since a node that cannot start erases nothing.
func (b *Ballast) FreeForStart() error {
	if b.lacksSpace(minBallastBytes) && b.hasFile(startBallastName) {
		if err := b.createEmptyFile(startBallastName); err != nil {
			return err
		}
	}
	if b.lacksSpace(minStartBytes) {
		return b.freeErasureBallast()
	}
	return nil
}

// growFile raises allocatedBytes to targetBytes, unless that would use the reserve.
func (b *Ballast) growFile(name string, allocatedBytes *uint64, targetBytes uint64) error {
	if b.isUnsupported || *allocatedBytes >= targetBytes {
		return nil
	}
	if usage, _ := Measure(b.FS, b.Directory); usage.AvailableBytes <= usage.getReserveBytes()+targetBytes-*allocatedBytes {
		return nil // A filesystem that does not report its usage gets no ballast.
	}
	file, err := b.FS.OpenReadWrite(b.FS.PathJoin(b.Directory, name), vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	if err = file.Preallocate(0, int64(targetBytes)); err == nil {
		*allocatedBytes = targetBytes
	}
	b.isUnsupported = errors.Is(err, errors.ErrUnsupported)
	return errors.Join(err, file.Close())
}

func (b *Ballast) allocateInodes() error {
	if b.hasInodes {
		return nil
	}
	err := b.FS.MkdirAll(b.FS.PathJoin(b.Directory, inodeBallastName), 0o700)
	for i := 0; i < ballastInodeCount && err == nil; i++ {
		err = b.createEmptyFile(b.FS.PathJoin(inodeBallastName, strconv.Itoa(i)))
	}
	b.hasInodes = err == nil
	return err
}

func (b *Ballast) freeErasureBallast() error {
	if !b.hasFile(erasureBallastName) {
		return nil
	}
	b.erasureBytes, b.freedBytes = 0, max(b.freedBytes, b.erasureBytes, minBallastBytes)
	b.hasInodes = false
	return errors.Join(b.FS.RemoveAll(b.FS.PathJoin(b.Directory, inodeBallastName)), b.createEmptyFile(erasureBallastName), b.createEmptyFile(reservationName))
}

func (b *Ballast) lacksSpace(byteCount uint64) bool {
	usage, err := Measure(b.FS, b.Directory)
	return err == nil && usage.AvailableBytes < byteCount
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
