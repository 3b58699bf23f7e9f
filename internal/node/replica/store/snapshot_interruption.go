package store

import (
	"errors"
	"sync"
	"sync/atomic"
	"time"
)

// snapshotTimeout is how long a scrub waits for a transfer. An open snapshot retains the deleted data of all partitions.
const snapshotTimeout = 30 * time.Second

var errSnapshotInterrupted = errors.New("the snapshot retains deleted data that must leave the disk")

// transferState lets a scrub end Snapshot.WriteTo.
type transferState struct {
	// lastAwaitedNumber is the last snapshot that a scrub has had to wait for.
	lastNumber, lastAwaitedNumber, lastInterruptedNumber atomic.Uint64
	// lastOverdueNumber is the last that it has waited for during half of its timeout.
	lastOverdueNumber atomic.Uint64
	// interruptedPartitions is the set of each keyspace.PartitionID with no complete transfer since an interrupted one.
	interruptedPartitions sync.Map
}

// watchSnapshots returns a function that reports whether the snapshots from before the call are closed. After timeout, it interrupts them.
func (s *Store) watchSnapshots(timeout time.Duration) (areClosed func() bool) {
	areReleased, lastNumber, start := s.texts.WatchPins(), s.transfers.lastNumber.Load(), time.Now()
	s.transfers.lastAwaitedNumber.Store(lastNumber)
	return func() bool {
		if time.Since(start) >= timeout/2 {
			s.transfers.lastOverdueNumber.Store(lastNumber)
		}
		if time.Since(start) >= timeout {
			s.transfers.lastInterruptedNumber.Store(lastNumber)
		}
		return areReleased()
	}
}

// IsBlockingScrub reports whether a scrub has waited for the snapshot for half of snapshotTimeout. An erasure
// can wait for two scrubs, and must still leave the files within a minute.
func (s *Snapshot) IsBlockingScrub() bool {
	return s.number <= s.store.transfers.lastOverdueNumber.Load()
}

// IsUrgent implements changelog.UrgentSnapshot. It holds for a repeated transfer that a scrub is about to interrupt
// again, so that a low rate limit and frequent erasures cannot keep a replica from being replaced.
func (s *Snapshot) IsUrgent() bool {
	return s.isRepetition && s.number <= s.store.transfers.lastAwaitedNumber.Load()
}

func (s *Snapshot) checkInterruption() error {
	if s.number > s.store.transfers.lastInterruptedNumber.Load() {
		return nil
	}
	s.store.transfers.interruptedPartitions.Store(s.partition, true)
	s.store.config.Logger.Warn("interrupted a snapshot that retains deleted data", "partition", s.partition)
	return errSnapshotInterrupted
}
