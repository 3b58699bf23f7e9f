// Package diskspace defines the order in which a filling disk stops work: builds and bulk writes
// first, then edits. The rest is reserved for revocations, deletes and compaction.
package diskspace

import (
	"errors"
	"fmt"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"
)

const (
	minReserveBytes = 256 << 20
	maxReserveBytes = 8 << 30
	// unlimitedBytes is the size of a filesystem that reports none, such as ramfs. Sums of it do not overflow.
	unlimitedBytes = 1 << 50
	// With fewer than lowInodeCount free inodes, each counts as bytesPerInode of free space. Every flush and scrub creates files.
	lowInodeCount, bytesPerInode = 512, 1 << 20
)

// IsFull reports whether err means that a filesystem or a quota has no space left.
func IsFull(err error) bool { return errors.Is(err, syscall.ENOSPC) || errors.Is(err, syscall.EDQUOT) }

// Usage is one measurement of a filesystem.
type Usage struct {
	AvailableBytes uint64
	TotalBytes     uint64
}

// Measure returns the usage of the filesystem that holds directory.
func Measure(filesystem vfs.FS, directory string) (Usage, error) {
	usage, err := filesystem.GetDiskUsage(directory)
	if err != nil {
		return Usage{}, fmt.Errorf("measure disk usage of %s: %w", directory, err)
	}
	if usage.TotalBytes == 0 {
		return Usage{AvailableBytes: unlimitedBytes, TotalBytes: unlimitedBytes}, nil
	}
	measured, status := Usage{AvailableBytes: usage.AvailBytes, TotalBytes: usage.TotalBytes}, syscall.Statfs_t{}
	if syscall.Statfs(directory, &status) == nil {
		// The path of a filesystem in memory can exist on a disk too.
		if limited := measured.limitToInodes(status.Ffree, status.Files); limited != measured && vfs.Root(filesystem) == vfs.Default {
			return limited, nil
		}
	}
	return measured, nil
}

// limitToInodes ignores a filesystem without a fixed number of inodes, such as Btrfs, which reports a totalCount of 0.
func (u Usage) limitToInodes(freeCount, totalCount uint64) Usage {
	if totalCount > 0 && freeCount < lowInodeCount {
		u.AvailableBytes = min(u.AvailableBytes, freeCount*bytesPerInode)
	}
	return u
}

func (u Usage) getReserveBytes() uint64 {
	return min(max(u.TotalBytes/100, minReserveBytes), maxReserveBytes)
}

// AllowsEdits reports whether writes with text may be accepted.
func (u Usage) AllowsEdits() bool { return u.AvailableBytes > u.getReserveBytes() }

// AllowsReplication reports whether a replica may store edits that the other replicas have accepted.
func (u Usage) AllowsReplication() bool { return u.AvailableBytes > u.getReserveBytes()/2 }

// AllowsRewrites reports whether the live part of a file may be copied, so that the file can be deleted.
func (u Usage) AllowsRewrites() bool { return u.GetRewriteBytes() > 0 }

// GetRewriteBytes returns the space left for such copies.
func (u Usage) GetRewriteBytes() uint64 {
	return u.AvailableBytes - min(u.AvailableBytes, u.getReserveBytes()/8)
}

// GetBuildBytes returns the space left for builds and bulk writes, which stop at 0.
func (u Usage) GetBuildBytes() uint64 {
	return u.AvailableBytes - min(u.AvailableBytes, 2*u.getReserveBytes())
}
