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

// transferState lets a scrub end Snapshot.WriteTo. It spares the transfers of a partition from one that it has ended
// until one completes, so frequent erasures cannot keep a replica from being replaced.
type transferState struct {
	lastNumber, lastInterruptedNumber atomic.Uint64
	// interruptedPartitions is a set of keyspace.PartitionID.
	interruptedPartitions sync.Map
}

// watchSnapshots returns a function that reports whether the snapshots from before the call are closed. After timeout, it interrupts them.
func (s *Store) watchSnapshots(timeout time.Duration) (areClosed func() bool) {
	areReleased, lastNumber, start := s.texts.WatchPins(), s.transfers.lastNumber.Load(), time.Now()
	return func() bool {
		if time.Since(start) >= timeout {
			s.transfers.lastInterruptedNumber.Store(lastNumber)
		}
		return areReleased()
	}
}

// IsBlockingScrub reports whether a scrub has waited for the snapshot for snapshotTimeout.
func (s *Snapshot) IsBlockingScrub() bool {
	return s.number <= s.store.transfers.lastInterruptedNumber.Load()
}

func (s *Snapshot) checkInterruption() error {
	if s.isRepetition || !s.IsBlockingScrub() {
		return nil
	}
	s.store.transfers.interruptedPartitions.Store(s.partition, true)
	s.store.config.Logger.Warn("interrupted a snapshot that retains deleted data", "partition", s.partition)
	return errSnapshotInterrupted
}
