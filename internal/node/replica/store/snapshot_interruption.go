package store

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"time"
)

// An open snapshot retains the deleted data of all partitions, so a scrub interrupts it once the scrub's request has been due for
// scrubWaitTimeout, apart from the time to rewrite the texts. An erasure that must first wait for an earlier scrub then
// still leaves the files within a minute. Every snapshot gets at least minSnapshotTimeout.
const scrubWaitTimeout, minSnapshotTimeout = 36 * time.Second, 4 * time.Second

var errSnapshotInterrupted = errors.New("the snapshot retains deleted data that must leave the disk")

// transferState lets a scrub end Snapshot.WriteTo.
type transferState struct {
	// lastAwaitedNumber is the last snapshot that a scrub has had to wait for.
	lastNumber, lastAwaitedNumber, lastInterruptedNumber atomic.Uint64
	// lastOverdueNumber is the last that it has waited for during half of its timeout.
	lastOverdueNumber atomic.Uint64
	runningCount      atomic.Int64
	// interruptedPartitions is the set of each keyspace.PartitionID with no complete transfer since an interrupted one.
	interruptedPartitions sync.Map
	// offers maps the ID of each open textOffer to its *Snapshot.
	offers sync.Map
}

// waitForTransfers delays the start of a scrub by up to timeout. That scrub then covers the erasures that arrive meanwhile, which would
// otherwise be overdue at its end, and interrupt the repeated transfer at once.
func (s *Store) waitForTransfers(ctx context.Context, timeout time.Duration) error {
	start := time.Now()
	s.transfers.lastAwaitedNumber.Store(s.transfers.lastNumber.Load())
	return pollUntil(ctx, func() bool { return s.transfers.runningCount.Load() == 0 || time.Since(start) >= timeout })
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

// IsBlockingScrub reports whether a scrub has waited for the snapshot for half of its timeout.
func (s *Snapshot) IsBlockingScrub() bool {
	return s.number <= s.store.transfers.lastOverdueNumber.Load()
}

// IsUrgent implements changelog.UrgentSnapshot. It holds for a repeated transfer that a scrub is about to interrupt
// again, so that a low rate limit and frequent erasures cannot keep a replica from being replaced.
func (s *Snapshot) IsUrgent() bool {
	return s.isRepetition && s.number <= s.store.transfers.lastAwaitedNumber.Load()
}

// IsInterrupted reports whether a scrub has waited for the snapshot for its whole timeout. The holder must then close it.
func (s *Snapshot) IsInterrupted() bool {
	return s.number <= s.store.transfers.lastInterruptedNumber.Load()
}

// WatchInterruption returns a context that is also canceled once IsInterrupted holds.
func (s *Snapshot) WatchInterruption(ctx context.Context) (context.Context, context.CancelFunc) {
	ctx, cancel := context.WithCancel(ctx)
	go func() {
		defer cancel()
		_ = pollUntil(ctx, s.IsInterrupted) // Its only error is that of ctx.
	}()
	return ctx, cancel
}

// FinishTransfer takes the result of a transfer, which may have failed because of WatchInterruption.
func (s *Snapshot) FinishTransfer(err error) {
	transfers := &s.store.transfers
	if transfers.runningCount.Add(-1); err == nil {
		transfers.interruptedPartitions.Delete(s.partition)
	} else if s.IsInterrupted() {
		transfers.interruptedPartitions.Store(s.partition, true)
		s.store.config.Logger.Warn("interrupted a snapshot that retains deleted data", "partition", s.partition)
	}
}
