package store

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"github.com/genswitch/genswitch/internal/base/keyspace"
	"github.com/genswitch/genswitch/internal/load/diskspace"
	"github.com/genswitch/genswitch/internal/load/pressure"
	"github.com/genswitch/genswitch/internal/node/replica/store/textfile"
)

// The collector keeps no counters that a crash could falsify. It scans the text table to measure
// the files, picks some, scans again to relocate whatever refers to them, and then deletes them.
const (
	// A collection reduces garbage to 1/garbageDivisor of the live bytes. It picks the emptiest files
	// first, so it copies at most garbageDivisor bytes for each that it frees.
	garbageDivisor = 10
	// A file older than maxGarbageAge is collected if it has any garbage, which erases deleted text.
	maxGarbageAge = 7 * 24 * time.Hour
	// Files below 1/smallFileDivisor of the full size are merged if there are over maxSmallFileCount.
	smallFileDivisor  = 8
	maxSmallFileCount = 16
	// One collection copies at most 1/copyDivisor of the live bytes, or minCopyFileCount full files.
	copyDivisor      = 16
	minCopyFileCount = 4
	// Deleting a file counts as I/O of 1/deletionDivisor of its size.
	deletionDivisor = 8
	// scanChunkKeyCount bounds the time for which a scan retains obsolete Pebble files.
	scanChunkKeyCount    = 50_000
	relocationBatchBytes = 1 << 20
)

// errFilesPinned ends the copying on a low disk, where it would only take space until a snapshot is closed.
var errFilesPinned = fmt.Errorf("a snapshot retains the text files that are already copied: %w", syscall.ENOSPC)

type fileUsage struct {
	textfile.FileInfo
	liveBytes int64
}

func (u fileUsage) getLiveRatio() float64 {
	return float64(u.liveBytes) / float64(max(u.RecordBytes, 1))
}

// CollectTexts reclaims the space of swept texts, given the current time. The store calls it in the
// background. It reports whether another call would reclaim more.
func (s *Store) CollectTexts(ctx context.Context, now time.Time) (hasMore bool, err error) {
	return s.collectTexts(ctx, now, 0)
}

// collectTexts treats the files up to lastExpired as older than maxGarbageAge. If it keeps a file because of an unreadable text,
// it collects the others, and returns ErrTextUnreadable.
func (s *Store) collectTexts(ctx context.Context, now time.Time, lastExpired textfile.Number) (hasMore bool, err error) {
	if lastExpired != 0 {
		s.urgentCollectionCount.Add(1)
		defer s.urgentCollectionCount.Add(-1)
	}
	s.collectMutex.Lock()
	defer s.collectMutex.Unlock()
	isDeletionDelayed := s.texts.HasPinnedRetiredFiles()
	if usage, err := diskspace.Measure(s.config.FS, s.config.Directory); err == nil && isDeletionDelayed && usage.GetBuildBytes() == 0 {
		return false, errFilesPinned
	}
	usages, err := s.measureFiles(ctx)
	if err != nil {
		return false, s.reportTextError(err)
	}
	spareBytes := int64(math.MaxInt64)
	if usage, err := diskspace.Measure(s.config.FS, s.config.Directory); err == nil {
		spareBytes = computeSpareBytes(usage, s.config.TextFileBytes, lastExpired != 0)
	}
	selected, hasMore := selectFiles(usages, s.config.TextFileBytes, spareBytes, func(file textfile.FileInfo) bool {
		return file.Number <= lastExpired || now.Sub(file.CreatedAt) > maxGarbageAge
	})
	if len(selected) == 0 && hasMore && lastExpired != 0 {
		return false, fmt.Errorf("rewrite a text file within %d spare bytes: %w", spareBytes, syscall.ENOSPC)
	}
	if len(selected) == 0 {
		return false, s.texts.DeleteRetiredFiles()
	}
	for number := range selected {
		if err := s.texts.SealFile(number); err != nil {
			return false, err
		}
	}
	var damage error
	err = s.relocateTexts(ctx, selected, func(number textfile.Number, cause error) {
		delete(selected, number)
		damage = cause
	})
	if err != nil {
		return false, s.reportTextError(err)
	}
	// The sweeps and relocations that freed the files must survive a crash before the files go.
	if err := s.db.FlushUnlessCanceled(ctx); err != nil {
		return false, err
	}
	for number := range selected {
		s.texts.RetireFile(number)
		if err := errors.Join(s.texts.DeleteRetiredFiles(), s.config.SpendDiskBudget(ctx, s.config.TextFileBytes/deletionDivisor)); err != nil {
			return false, err
		}
	}
	return hasMore, damage
}

// computeSpareBytes returns how much one collection may copy. Half of the free space can be less than one file, which an
// urgent collection must still rewrite. A file exceeds fileBytes by its last append.
func computeSpareBytes(usage diskspace.Usage, fileBytes int64, isUrgent bool) int64 {
	spareBytes := int64(usage.AvailableBytes / 2)
	if isUrgent {
		return max(spareBytes, min(int64(usage.GetRewriteBytes()), 2*fileBytes))
	}
	return spareBytes
}

// scanLocations visits every text in span that has one location throughout the call. visit must not retain key.
func (s *Store) scanLocations(ctx context.Context, span pebble.KeyRange, visit func(key []byte, location textfile.Location) error) error {
	for span.Start != nil {
		var keyCount int
		var nextKey []byte
		err := s.scanSpan(span, func(key, value []byte) error {
			if keyCount++; keyCount > scanChunkKeyCount {
				nextKey = bytes.Clone(key)
				return errStopScan
			}
			record, location, err := decodeTextValue(value)
			if record != nil || err != nil {
				return err
			}
			return visit(key, location)
		})
		if err = cmp.Or(err, ctx.Err()); err != nil {
			return err
		}
		span.Start = nextKey
	}
	return nil
}

// scanCollectedLocations is scanLocations of all texts. It leaves the cores to requests, unless an erasure or a full disk waits for it.
func (s *Store) scanCollectedLocations(ctx context.Context, visit func(key []byte, location textfile.Location) error) error {
	var yielder pressure.Yielder
	return s.scanLocations(ctx, getRangeSpan(tableTexts, keyspace.FullRange), func(key []byte, location textfile.Location) error {
		if s.urgentCollectionCount.Load() == 0 {
			yielder.Yield()
		}
		return visit(key, location)
	})
}

// measureFiles is approximate for a file that is being appended to. Safety does not depend on it.
func (s *Store) measureFiles(ctx context.Context) (usages []fileUsage, err error) {
	files, liveBytes := s.texts.ListFiles(), map[textfile.Number]int64{}
	infos := map[textfile.Number]textfile.FileInfo{}
	for _, file := range files {
		infos[file.Number] = file
	}
	err = s.scanCollectedLocations(ctx, func(_ []byte, location textfile.Location) error {
		// A record beyond the end of a truncated file would otherwise hide as much garbage.
		if file, isListed := infos[location.File]; !isListed || file.ContainsLocation(location) {
			liveBytes[location.File] += int64(location.Length)
		}
		return nil
	})
	if err != nil {
		return nil, err
	}
	for _, file := range files {
		usages = append(usages, fileUsage{file, min(liveBytes[file.Number], file.RecordBytes)})
	}
	for number, count := range liveBytes {
		// The texts of a missing file are repaired like damaged ones, unless a new file would reuse its number.
		if number > s.texts.GetLastNumber() {
			return nil, fmt.Errorf("%w: file %08x with %d live bytes", textfile.ErrNoFile, number, count)
		}
	}
	return usages, nil
}

// MeasureRange returns the disk space that deleting keys would free.
func (s *Store) MeasureRange(ctx context.Context, keys keyspace.Range) (byteCount int64, _ error) {
	for _, span := range getDataSpans(keys) {
		tableBytes, err := s.db.EstimateDiskUsage(span.Start, span.End)
		if err != nil {
			return 0, err
		}
		byteCount += int64(tableBytes)
	}
	err := s.scanLocations(ctx, getRangeSpan(tableTexts, keys), func(_ []byte, location textfile.Location) error {
		byteCount += int64(location.Length)
		return nil
	})
	return byteCount, err
}

// reclaimReserve collects every file that has garbage, the emptiest first, for as long as the disk is under its reserve.
// It reports whether a later call could reclaim more.
func (s *Store) reclaimReserve(ctx context.Context) bool {
	for {
		if usage, err := diskspace.Measure(s.config.FS, s.config.Directory); err != nil || usage.AllowsEdits() {
			return true
		}
		hasMore, err := s.collectTexts(ctx, time.Now(), math.MaxUint32)
		if errors.Is(err, errFilesPinned) {
			return true
		}
		if s.logBackgroundError(ctx, err); !hasMore {
			return false
		}
	}
}

// selectFiles picks the files to collect, whose live bytes do not exceed spareBytes.
func selectFiles(
	usages []fileUsage, fileBytes, spareBytes int64, isExpired func(textfile.FileInfo) bool,
) (selected map[textfile.Number]bool, hasMore bool) {
	slices.SortFunc(usages, func(a, b fileUsage) int {
		return cmp.Or(cmp.Compare(a.getLiveRatio(), b.getLiveRatio()), cmp.Compare(a.Number, b.Number))
	})
	var liveBytes, garbageBytes int64
	var smallFileCount int
	for _, usage := range usages {
		liveBytes += usage.liveBytes
		garbageBytes += usage.RecordBytes - usage.liveBytes
		if usage.RecordBytes < fileBytes/smallFileDivisor {
			smallFileCount++
		}
	}
	budget := min(spareBytes, max(liveBytes/copyDivisor, minCopyFileCount*fileBytes))
	selected = map[textfile.Number]bool{}
	for _, usage := range usages {
		isDue := usage.liveBytes == 0 || garbageBytes > liveBytes/garbageDivisor ||
			usage.liveBytes < usage.RecordBytes && isExpired(usage.FileInfo) ||
			usage.RecordBytes < fileBytes/smallFileDivisor && smallFileCount > maxSmallFileCount
		if !isDue {
			continue
		}
		if usage.liveBytes > budget && len(selected) > 0 || usage.liveBytes > spareBytes {
			return selected, true
		}
		selected[usage.Number] = true
		budget = max(0, budget-usage.liveBytes)
		garbageBytes -= usage.RecordBytes - usage.liveBytes
	}
	return selected, false
}

// relocation is a batch of texts on their way out of the files that are being collected.
type relocation struct {
	keys      [][]byte
	locations []textfile.Location
	records   *textfile.Buffer
}

func (r *relocation) addText(key []byte, location textfile.Location, record []byte) {
	r.keys, r.locations = append(r.keys, bytes.Clone(key)), append(r.locations, location)
	r.records.AddRecord(key, record)
}

// relocateTexts leaves no reference to the selected files, which must be sealed. It copies in key order, which
// brings the texts of an organization together. onUnreadable must remove its file from selected.
func (s *Store) relocateTexts(ctx context.Context, selected map[textfile.Number]bool, onUnreadable func(textfile.Number, error)) error {
	pending, input := relocation{records: textfile.NewBuffer()}, textfile.NewBuffer()
	defer pending.records.Release()
	defer input.Release()
	err := s.scanCollectedLocations(ctx, func(key []byte, location textfile.Location) error {
		if !selected[location.File] {
			return nil
		}
		record, err := s.readOrRepairRecord(key, location, input)
		if errors.Is(err, ErrTextUnreadable) {
			onUnreadable(location.File, err)
			return nil
		} else if err != nil {
			return err
		}
		pending.addText(key, location, record)
		if int64(pending.records.GetSize()) < min(relocationBatchBytes, s.config.TextFileBytes) {
			return nil
		}
		return s.relocateBatch(ctx, &pending)
	})
	if err != nil || len(pending.keys) == 0 {
		return err
	}
	return s.relocateBatch(ctx, &pending)
}

// relocateBatch does not run ahead of the disk. A flush must sync all texts first, and writes stall while it waits.
func (s *Store) relocateBatch(ctx context.Context, pending *relocation) error {
	if err := errors.Join(s.config.SpendDiskBudget(ctx, int64(pending.records.GetSize())), s.commitRelocation(pending)); err != nil {
		return err
	}
	_, err := s.texts.StartWriteback()
	if err != nil {
		s.db.ReportFailure(err)
	}
	return err
}

// commitRelocation empties pending. It does not write the texts that were deleted or replaced since they were
// read: a scrub may already have passed the file that would get them.
func (s *Store) commitRelocation(pending *relocation) (err error) {
	s.garbage.sweepMutex.Lock()
	defer s.garbage.sweepMutex.Unlock()
	iterator, err := s.db.NewIter(nil)
	if err != nil {
		return err
	}
	batch := s.db.NewBatch()
	defer func() { err = errors.Join(err, iterator.Close(), batch.Close()) }()
	var live pendingTexts
	defer live.release()
	for i, key := range pending.keys {
		location, err := seekLocation(iterator, key)
		if err != nil {
			return err
		}
		if location == pending.locations[i] {
			live.addText(key, pending.records.GetValue(i))
		}
	}
	pending.keys, pending.locations = pending.keys[:0], pending.locations[:0]
	if pending.records.Reset(); live.records == nil {
		return nil
	}
	appended, finishAppend, err := s.texts.Append(textfile.RelocatedRecords, live.records)
	if err != nil {
		return err
	}
	defer finishAppend()
	relocated := make([]HintedText, len(live.keys))
	for i, encodedKey := range live.keys {
		location := live.records.GetLocation(appended, i)
		key, err := decodeTextKey(encodedKey)
		if err := cmp.Or(err, setLocation(batch, encodedKey, location)); err != nil {
			return err
		}
		relocated[i] = HintedText{key, newTextHint(location)}
	}
	s.observeRelocations(relocated)
	return s.commitBatch(batch)
}
