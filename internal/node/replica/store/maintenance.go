package store

import (
	"context"
	"math"
	"time"
)

const (
	maxWritebackInterval = time.Second
	// maxUnsyncedBytes of texts start a flush, which bounds the log that a restart replays.
	maxUnsyncedBytes = 128 << 20

	collectorInterval = time.Second
	// A collection starts once the texts swept since the last one had, before compression,
	// 1/sweptDivisor of the size of the files, so that its scans cost a constant for each swept byte.
	// During a build it is 1/buildSweptDivisor: a collection takes a core and the disk for seconds, and copies less if it waits.
	sweptDivisor, buildSweptDivisor = 8, 2
	// One also starts after these times. It finds what a crash left behind, and expired garbage.
	firstCollectionDelay  = 30 * time.Second
	maxCollectionInterval = time.Hour
	collectionRetryDelay  = 10 * time.Second
)

// repeatUntilCanceled calls step at each interval.
func repeatUntilCanceled(ctx context.Context, interval time.Duration, step func(now time.Time)) {
	ticker := time.NewTicker(interval)
	defer ticker.Stop()
	for {
		select {
		case <-ctx.Done():
			return
		case now := <-ticker.C:
			step(now)
		}
	}
}

// runWriteback spreads the writing of texts over time. A sync of hundreds of megabytes at once would
// delay the change log's syncs on the same disk.
func (s *Store) runWriteback(ctx context.Context) {
	for {
		select {
		case <-ctx.Done():
			return
		case <-s.texts.GetWritebackRequests():
		case <-time.After(maxWritebackInterval):
		}
		unsyncedBytes, err := s.texts.StartWriteback()
		if err != nil {
			s.db.ReportFailure(err)
			return
		}
		if unsyncedBytes > maxUnsyncedBytes && s.isFlushRequested.CompareAndSwap(false, true) {
			s.background.Go(func() {
				defer s.isFlushRequested.Store(false)
				s.logBackgroundError(ctx, s.db.FlushUnlessCanceled(ctx))
			})
		}
	}
}

func (s *Store) runCollector(ctx context.Context) {
	deadline := time.Now().Add(firstCollectionDelay)
	repeatUntilCanceled(ctx, collectorInterval, func(now time.Time) {
		dueTime, divisor := deadline, int64(sweptDivisor)
		if s.config.IsBuilding != nil && s.config.IsBuilding() {
			dueTime, divisor = deadline.Add(maxCollectionInterval), buildSweptDivisor
		}
		if now.Before(dueTime) && s.sweptBytes.Load() < max(s.getTextFileBytes()/divisor, s.config.TextFileBytes) {
			// A snapshot may have pinned them until now.
			s.logBackgroundError(ctx, s.texts.DeleteRetiredFiles())
			return
		}
		s.sweptBytes.Store(0)
		hasMore, err := s.CollectTexts(ctx, now)
		switch s.logBackgroundError(ctx, err); {
		case err != nil:
			deadline = time.Now().Add(collectionRetryDelay)
		case !hasMore:
			deadline = time.Now().Add(maxCollectionInterval)
		default:
			deadline = now
		}
	})
}

// GetFileBytes returns the size of the tables and the text files.
func (s *Store) GetFileBytes() uint64 { return s.GetTableBytes() + uint64(s.getTextFileBytes()) }

func (s *Store) getTextFileBytes() (byteCount int64) {
	for _, file := range s.texts.ListFiles() {
		byteCount += file.RecordBytes
	}
	return byteCount
}

// requestCollection starts a collection soon, after an unknown amount of text has been deleted.
func (s *Store) requestCollection() { s.sweptBytes.Store(math.MaxInt64 / 2) }

func (s *Store) logBackgroundError(ctx context.Context, err error) {
	if err != nil && ctx.Err() == nil {
		s.config.Logger.Warn("maintenance of the store failed", "error", err)
	}
}
