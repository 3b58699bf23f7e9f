// Package multisource fetches items from several sources at once. Each source takes the next batch when it has finished
// one, so a slow source sends less. journal/copies.md has the measurements.
package multisource

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync"
	"time"
)

const (
	// requestsPerSource lets one response arrive while the previous one is being written.
	requestsPerSource = 2
	// An idle source takes over a running batch once that has taken takeoverFactor times as long as the idle source
	// would need, and at least minTakeoverDelay.
	takeoverFactor   = 4
	minTakeoverDelay = 500 * time.Millisecond
)

var errTakenOver = errors.New("a faster source has taken over the batch")

// Download describes what FetchAll fetches.
type Download[Source comparable, Item any] struct {
	Sources []Source
	// Items are cut into consecutive batches of about BatchBytes.
	Items      []Item
	BatchBytes int64
	GetSize    func(Item) int64
	// FetchBatch is called concurrently. It returns the items that it has not obtained, also with an error.
	// After an error, source gets no further batch.
	FetchBatch func(ctx context.Context, source Source, items []Item) (missing []Item, err error)
}

type batch[Source comparable, Item any] struct {
	items     []Item
	byteCount int64
	// refusers have answered that they lack the items, and takers have taken the batch over.
	refusers, takers []Source
	// isReserved keeps the batch for the last of takers, until that has started it or failed.
	isReserved bool
	// cancel is nil unless a request to source is running, since startTime.
	cancel    context.CancelCauseFunc
	source    Source
	startTime time.Time
}

// scheduler is the state of one FetchAll.
type scheduler[Source comparable, Item any] struct {
	Download[Source, Item]
	mutex   sync.Mutex
	batches []*batch[Source, Item]
	// secondsPerByte is from the last request of each source.
	secondsPerByte map[Source]float64
	failures       map[Source]error
	// changed is closed and replaced at the end of each request.
	changed chan struct{}
}

// FetchAll returns the items that no source has supplied. If there are any, err has the errors of the sources and of ctx.
func (d Download[Source, Item]) FetchAll(ctx context.Context) (missing []Item, err error) {
	s := &scheduler[Source, Item]{Download: d, secondsPerByte: map[Source]float64{}, failures: map[Source]error{}, changed: make(chan struct{})}
	for items := d.Items; len(items) > 0; {
		added, count := &batch[Source, Item]{}, 0
		for ; count < len(items) && added.byteCount < d.BatchBytes; count++ {
			added.byteCount += d.GetSize(items[count])
		}
		added.items, items, s.batches = items[:count:count], items[count:], append(s.batches, added)
	}
	var workers sync.WaitGroup
	for _, source := range slices.Repeat(d.Sources, requestsPerSource) {
		workers.Go(func() { s.runRequests(ctx, source) })
	}
	if workers.Wait(); len(s.batches) == 0 {
		return nil, nil
	}
	for _, remaining := range s.batches {
		missing = append(missing, remaining.items...)
	}
	for _, source := range d.Sources {
		err = errors.Join(err, s.failures[source])
	}
	return missing, cmp.Or(context.Cause(ctx), err)
}

// runRequests returns once no batch is left for source.
func (s *scheduler[Source, Item]) runRequests(ctx context.Context, source Source) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for ctx.Err() == nil && s.failures[source] == nil {
		var next *batch[Source, Item]
		var running []*batch[Source, Item]
		for _, candidate := range s.batches {
			switch {
			case slices.Contains(candidate.refusers, source):
			case candidate.cancel != nil || s.isReservedForAnother(candidate, source):
				running = append(running, candidate)
			case next == nil || len(candidate.refusers) > len(next.refusers):
				next = candidate // Fewer sources are left for it.
			}
		}
		if next != nil {
			s.fetchBatchLocked(ctx, source, next)
		} else if len(running) > 0 {
			s.takeOverOrWaitLocked(ctx, source, running)
		} else {
			return
		}
	}
}

func (s *scheduler[Source, Item]) isReservedForAnother(candidate *batch[Source, Item], source Source) bool {
	if !candidate.isReserved {
		return false
	}
	taker := candidate.takers[len(candidate.takers)-1]
	return taker != source && s.failures[taker] == nil
}

// fetchBatchLocked releases mutex during the request.
func (s *scheduler[Source, Item]) fetchBatchLocked(ctx context.Context, source Source, fetched *batch[Source, Item]) {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	fetched.cancel, fetched.source, fetched.startTime, fetched.isReserved = cancel, source, time.Now(), false
	s.mutex.Unlock()
	missing, err := s.FetchBatch(ctx, source, fetched.items)
	var missingBytes int64
	for _, item := range missing {
		missingBytes += s.GetSize(item)
	}
	s.mutex.Lock()
	if receivedBytes := fetched.byteCount - missingBytes; receivedBytes > 0 || err != nil {
		s.secondsPerByte[source] = time.Since(fetched.startTime).Seconds() / float64(max(receivedBytes, 1))
	}
	fetched.items, fetched.byteCount, fetched.cancel = missing, missingBytes, nil
	if err == nil {
		fetched.refusers = append(fetched.refusers, source)
	} else if !errors.Is(context.Cause(ctx), errTakenOver) {
		s.failures[source] = err
	}
	s.batches = slices.DeleteFunc(s.batches, func(other *batch[Source, Item]) bool { return other == fetched && len(missing) == 0 })
	close(s.changed)
	s.changed = make(chan struct{})
}

// takeOverOrWaitLocked cancels at most one of running, and each batch once for each source.
func (s *scheduler[Source, Item]) takeOverOrWaitLocked(ctx context.Context, source Source, running []*batch[Source, Item]) {
	for _, candidate := range running {
		delaySeconds := max(minTakeoverDelay.Seconds(), takeoverFactor*s.secondsPerByte[source]*float64(candidate.byteCount))
		isOverdue := candidate.cancel != nil && time.Since(candidate.startTime).Seconds() > delaySeconds
		if isOverdue && candidate.source != source && !candidate.isReserved && !slices.Contains(candidate.takers, source) {
			candidate.takers, candidate.isReserved = append(candidate.takers, source), true
			candidate.cancel(errTakenOver)
			break
		}
	}
	s.waitLocked(ctx)
}

// waitLocked releases mutex until a request ends, for at most a part of minTakeoverDelay.
func (s *scheduler[Source, Item]) waitLocked(ctx context.Context) {
	changed := s.changed
	s.mutex.Unlock()
	defer s.mutex.Lock()
	select {
	case <-changed:
	case <-time.After(minTakeoverDelay / 4):
	case <-ctx.Done():
	}
}
