package diskspace

import (
	"errors"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// ErrReserved refuses a write that can wait.
var ErrReserved = errors.New("the remaining disk space is reserved for revocations and deletes")

// ReservationTracker admits large writes to one directory, and counts those that have not ended as used space. It is safe for concurrent use.
type ReservationTracker struct {
	filesystem vfs.FS
	directory  string

	mutex        sync.Mutex
	claimedBytes int64
}

// NewReservationTracker returns a tracker without claims.
func NewReservationTracker(filesystem vfs.FS, directory string) *ReservationTracker {
	return &ReservationTracker{filesystem: filesystem, directory: directory}
}

// ClaimSpace returns ErrReserved unless isAllowed accepts the usage that a write of byteCount would leave. Otherwise ReleaseSpace
// must follow the write. A filesystem that does not report its usage admits all writes.
func (t *ReservationTracker) ClaimSpace(byteCount int64, isAllowed func(Usage) bool) error {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	usage, err := Measure(t.filesystem, t.directory)
	if usage.AvailableBytes -= min(usage.AvailableBytes, uint64(t.claimedBytes+byteCount)); err == nil && !isAllowed(usage) {
		return ErrReserved
	}
	t.claimedBytes += byteCount
	return nil
}

// ReleaseSpace ends claims of byteCount in total.
func (t *ReservationTracker) ReleaseSpace(byteCount int64) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.claimedBytes -= byteCount
}
