package diskspace

import (
	"errors"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// ErrReserved refuses a write that can wait.
var ErrReserved = errors.New("the remaining disk space is reserved for revocations and deletes")

// Ledger admits large writes to one directory, and counts those that have not ended as used space. It is safe for concurrent use.
type Ledger struct {
	filesystem vfs.FS
	directory  string

	mutex        sync.Mutex
	claimedBytes int64
}

// NewLedger returns a ledger without claims.
func NewLedger(filesystem vfs.FS, directory string) *Ledger {
	return &Ledger{filesystem: filesystem, directory: directory}
}

// ClaimSpace returns ErrReserved unless isAllowed accepts the usage that a write of byteCount would leave. Otherwise ReleaseSpace
// must follow the write. A filesystem that does not report its usage admits all writes.
func (l *Ledger) ClaimSpace(byteCount int64, isAllowed func(Usage) bool) error {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	usage, err := Measure(l.filesystem, l.directory)
	if usage.AvailableBytes -= min(usage.AvailableBytes, uint64(l.claimedBytes+byteCount)); err == nil && !isAllowed(usage) {
		return ErrReserved
	}
	l.claimedBytes += byteCount
	return nil
}

// ReleaseSpace ends claims of byteCount in total.
func (l *Ledger) ReleaseSpace(byteCount int64) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.claimedBytes -= byteCount
}
