package store

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"github.com/genswitch/genswitch/internal/base/ctxtime"
	"github.com/genswitch/genswitch/internal/base/keyspace"
	"github.com/genswitch/genswitch/internal/base/pb"
	"github.com/genswitch/genswitch/internal/load/diskspace"
)

// Erased data leaves a node in two steps, each recorded in the store until it is complete. A purge deletes the
// organization's registers. A scrub then rewrites every file that has deleted bytes, whoever they belonged to:
// nothing records where the earlier texts of an organization were. The deletion of a partition also
// requests a scrub, since the node will not learn of that partition's erasures.
const (
	purgeBatchKeyCount = 1024
	// A scrub starts after the time that rewriting all texts would take at this rate, which bounds its average cost.
	scrubBytesPerSecond = 2 << 20
	maxScrubDelay       = 24 * time.Hour
	scrubPollInterval   = 100 * time.Millisecond
)

// PurgeErasures deletes the registers of erased organizations, whose texts become garbage. The store calls it in the background.
func (s *Store) PurgeErasures(ctx context.Context) error {
	var pending []*pb.Erasure
	err := s.scanSpan(getRangeSpan(tablePurges, keyspace.FullRange), func(_, value []byte) error {
		pending = append(pending, &pb.Erasure{})
		return decodeMessage(value, pending[len(pending)-1])
	})
	for _, erasure := range pending {
		keys := keyspace.DecodeRange(erasure.Range)
		spans := []pebble.KeyRange{
			getRangeSpan(tableDocuments, keys), getRangeSpan(tableMemberships, keys), getRangeSpan(tableResets, keys), getRangeSpan(tableStatistics, keys),
		}
		for len(spans) > 0 && err == nil {
			if spans, err = s.purgeBatch(erasure, spans); err == nil {
				err = ctx.Err()
			}
		}
	}
	return err
}

// purgeBatch deletes the first registers of erasure in spans, and returns the spans that remain.
func (s *Store) purgeBatch(erasure *pb.Erasure, spans []pebble.KeyRange) (_ []pebble.KeyRange, err error) {
	s.garbage.sweepMutex.Lock()
	defer s.garbage.sweepMutex.Unlock()
	// After a split, the next call finds the parts. After the partition's deletion, its keys may be written again.
	purgeKey, current := encodeErasureKey(tablePurges, erasure), &pb.Erasure{}
	if _, err := s.readMessage(purgeKey, current); err != nil || !current.EqualVT(erasure) {
		return nil, err
	}
	batch := &Batch{Reader: s.Reader, batch: s.db.NewBatch(), Ancestors: erasure.Writers}
	defer func() { err = errors.Join(err, batch.Close()) }()
	span, spans, keyCount := spans[0], spans[1:], 0
	err = s.scanSpan(span, func(key, value []byte) error {
		if keyCount++; keyCount > purgeBatchKeyCount {
			spans = append(spans, pebble.KeyRange{Start: bytes.Clone(key), End: span.End})
			return errStopScan
		}
		// Another organization may have the same hash.
		var org []byte
		if err := decodeRegisterKey(key, &org); err != nil || string(org) != erasure.Org {
			return err
		}
		return batch.purgeRegister(key, value)
	})
	if err == nil && len(spans) == 0 {
		err = errors.Join(batch.batch.Delete(purgeKey, nil), s.requestScrub(batch.batch))
	}
	if err != nil {
		return nil, err
	}
	return spans, batch.commitRows()
}

func (b *Batch) purgeRegister(key, value []byte) (err error) {
	var positions positionList
	switch key[0] {
	case tableMemberships:
		stored := &pb.StoredMembership{}
		err = decodeMessage(value, stored)
		positions[0] = stored.Timestamp
	case tableStatistics: // It has no position.
	case tableResets:
		stored := &pb.StoredReset{}
		err = decodeMessage(value, stored)
		positions[0] = stored.Timestamp
	default:
		document := Document{Key: decodeKeyPrefix(key), StoredDocument: &pb.StoredDocument{}}
		err = decodeMessage(value, document.StoredDocument)
		err = errors.Join(err, b.discardTexts(document.Key, document.listTexts(), [2]storedText{}))
		for _, digest := range document.listACLDigests() {
			if digest != "" {
				err = errors.Join(err, b.batch.Delete(encodeACLKey(key, digest), nil))
			}
		}
		positions = document.listPositions()
	}
	for _, position := range positions {
		err = errors.Join(err, b.deletePosition(position))
	}
	return errors.Join(err, b.batch.Delete(key, nil))
}

// requestScrub requires sweepMutex until batch is committed. The stored time is that of the oldest open request.
func (s *Store) requestScrub(batch *pebble.Batch) error {
	s.scrubRequestCount++
	if requestedAt, err := s.readScrubRequest(); err != nil || !requestedAt.IsZero() {
		return err
	}
	return batch.Set([]byte{tableScrub}, binary.AppendVarint(nil, time.Now().UnixNano()), nil)
}

// CommitWithScrub is Commit for a record that must leave the files of the change log.
func (b *Batch) CommitWithScrub(state *pb.StoredPartition) error {
	b.store.garbage.sweepMutex.Lock()
	defer b.store.garbage.sweepMutex.Unlock()
	if err := b.store.requestScrub(b.batch); err != nil {
		return err
	}
	return b.Commit(state)
}

// readScrubRequest returns the zero time if there is no request.
func (s *Store) readScrubRequest() (requestedAt time.Time, err error) {
	_, err = s.readValue([]byte{tableScrub}, func(value []byte) error {
		nanoseconds, _ := binary.Varint(value)
		requestedAt = time.Unix(0, nanoseconds)
		return nil
	})
	return requestedAt, err
}

// IsScrubPending reports whether deleted data has yet to leave the files.
func (s *Store) IsScrubPending() bool {
	requestedAt, _ := s.readScrubRequest() // runScrubber logs the error.
	return !requestedAt.IsZero()
}

func (s *Store) runScrubber(ctx context.Context) {
	// The repetition of a failed scrub gives snapshots their whole timeout again. None could otherwise be sent while the failure lasts.
	earliestDueTime := time.Now()
	repeatUntilCanceled(ctx, collectorInterval, func(time.Time) {
		requestedAt, err := s.readScrubRequest()
		delay := min(time.Duration(s.getTextFileBytes()/scrubBytesPerSecond)*time.Second, maxScrubDelay)
		// Setting the clock back must not postpone the scrub.
		if err == nil && !requestedAt.IsZero() && time.Since(requestedAt).Abs() >= delay {
			err = s.scrubFiles(ctx, time.Now().Add(scrubWaitTimeout-min(time.Since(requestedAt).Abs()-delay, time.Since(earliestDueTime))))
		}
		if s.logBackgroundError(ctx, err); err != nil {
			ctxtime.TrySleep(ctx, collectionRetryDelay)
			earliestDueTime = time.Now()
		}
	})
}

// ScrubFiles removes all that was deleted before the call from the text files, Pebble's tables and the change log. It waits
// for the sweep of the texts that are superseded, and for open snapshots. The store calls it in the background.
func (s *Store) ScrubFiles(ctx context.Context) error {
	return s.scrubFiles(ctx, time.Now().Add(scrubWaitTimeout))
}

// scrubFiles interrupts snapshots at deadline, which the rewriting of the texts extends.
func (s *Store) scrubFiles(ctx context.Context, deadline time.Time) error {
	if err := s.waitForTransfers(ctx, time.Until(deadline)-minSnapshotTimeout); err != nil {
		return err
	}
	s.garbage.sweepMutex.Lock()
	start, requestCount := time.Now(), s.scrubRequestCount
	s.garbage.sweepMutex.Unlock()
	if err := pollUntil(ctx, func() bool { return s.garbage.isSweptUntil(start) }); err != nil {
		return err
	}
	snapshotTimeout, lastFile := max(time.Until(deadline), minSnapshotTimeout), s.texts.SealFiles()
	var gaps textGaps
	for hasMore := true; hasMore; {
		var err error
		if hasMore, err = s.collectTexts(ctx, start, lastFile); diskspace.IsFull(err) || errors.Is(err, ErrTextUnreadable) {
			hasMore = false
			gaps, err = s.findTextGaps(ctx, lastFile)
		}
		if err != nil {
			return err
		}
	}
	if err := pollUntil(ctx, s.watchSnapshots(snapshotTimeout)); err != nil {
		return err
	}
	err := errors.Join(s.texts.DeleteRetiredFiles(), s.overwriteTextGaps(ctx, gaps))
	if syncErr := s.db.FlushUnlessCanceled(ctx); syncErr != nil {
		return errors.Join(err, syncErr)
	}
	// On a full disk, the compaction needs the space of the log.
	if err = errors.Join(err, s.config.PurgeLog(ctx), s.db.CompactTables(ctx), s.db.ReplaceManifests(ctx)); err != nil {
		return err
	}
	s.config.Logger.Info("removed deleted data from the store's files and the log", "duration", time.Since(start))
	s.garbage.sweepMutex.Lock()
	defer s.garbage.sweepMutex.Unlock()
	if s.scrubRequestCount != requestCount {
		return s.db.Set([]byte{tableScrub}, binary.AppendVarint(nil, start.UnixNano()), pebble.NoSync)
	}
	return s.db.Delete([]byte{tableScrub}, pebble.NoSync)
}

func pollUntil(ctx context.Context, isDone func() bool) (err error) {
	for err == nil && !isDone() {
		err = ctxtime.Sleep(ctx, scrubPollInterval)
	}
	return err
}
