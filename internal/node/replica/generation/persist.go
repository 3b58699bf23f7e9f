package generation

import (
	"cmp"
	"errors"
	"io"
	"math"
	"slices"
	"time"

	"github.com/genswitch/genswitch/internal/engine/segment"
	"github.com/genswitch/genswitch/internal/load/diskspace"
	"github.com/genswitch/genswitch/internal/load/pressure"
)

const (
	// A generation that changes deletes its obsolete files every sweepInterval. Its heap segments are all
	// written once it has not changed for that long, or at maxHeapAge. That bounds what a restart indexes again.
	sweepInterval        = 10 * time.Second
	maxHeapAge           = 5 * time.Minute
	persistRetryInterval = time.Second

	// Files under smallFileBytes are combined when there are more than maxSmallFileCount.
	smallFileBytes    = 2 << 20
	maxSmallFileCount = 8
	// The larger files together may have one dead byte for every liveBytesPerDeadByte. That is also
	// the most that is copied for each byte freed.
	liveBytesPerDeadByte = 10
	// maxRewriteBytes limits what one pass copies out of those files.
	maxRewriteBytes = 128 << 20
)

// persistState is guarded by the generation's mutex.
type persistState struct {
	// sweepTime is the start of the last pass, and flushTime that of the last one that left no heap segment.
	sweepTime, flushTime, retryTime time.Time
	isPersisting                    bool
}

// recordChange must follow every change of an index.
func (ix *Index) recordChange(addedHeapBytes int64) {
	ix.heapBytes.Add(addedHeapBytes)
	ix.changeOffset.Store(int64(time.Since(ix.openTime)))
	ix.needsSweep.Store(true)
}

func (ix *Index) getDiskClass() pressure.Class {
	if ix.GetSettings().Ready {
		return pressure.Merge
	}
	return pressure.Build
}

func (ix *Index) startPersistIfDue() {
	ix.mutex.RLock()
	state, completesScan := ix.persistState, ix.scan.needsFlush()
	ix.mutex.RUnlock()
	isIdle := time.Since(ix.openTime)-time.Duration(ix.changeOffset.Load()) > sweepInterval
	switch {
	case completesScan || ix.heapBytes.Load() > 0 && (isIdle || time.Since(state.flushTime) > maxHeapAge):
		ix.startPersist(math.MaxInt64)
	case time.Since(state.sweepTime) > sweepInterval && (ix.needsSweep.Load() || ix.files.hasOrphans()):
		ix.startPersist(0)
	}
}

// startPersist queues a pass that writes heapBytes of the heap segments, unless one is queued or running.
func (ix *Index) startPersist(heapBytes int64) {
	ix.mutex.Lock()
	defer ix.mutex.Unlock()
	now, isFlush := time.Now(), heapBytes == math.MaxInt64
	if ix.isPersisting || now.Before(ix.retryTime) {
		return
	}
	ix.isPersisting, ix.sweepTime = true, now
	if isFlush || ix.heapBytes.Load() == 0 {
		ix.flushTime = now
	}
	completesScan := isFlush && ix.scan.needsFlush()
	ix.submitJob(job{class: persistClass, run: func() {
		ix.needsSweep.Store(false)
		ix.files.retryOrphanRemovals()
		err := ix.persistSegments(heapBytes)
		if err == nil && completesScan && ix.files.getTotalBytes() > 0 {
			err = ix.files.syncDirectory(2)
		}
		ix.finishPersist(completesScan, err)
		ix.startPersistIfDue()
	}})
}

func (ix *Index) finishPersist(completesScan bool, err error) {
	ix.mutex.Lock()
	defer ix.mutex.Unlock()
	ix.isPersisting = false
	if err != nil {
		if !errors.Is(err, diskspace.ErrReserved) {
			ix.indexer.Logger.Error("cannot write segments", "directory", ix.files.directory, "error", err)
		}
		ix.needsSweep.Store(true)
		ix.retryTime = time.Now().Add(persistRetryInterval)
		return
	}
	ix.scan.isWritten = ix.scan.isWritten || completesScan
}

// ownedSegment is a segment with the orgIndex whose index holds it.
type ownedSegment struct {
	orgIndex *orgIndex
	segment  *segment.Segment
}

// persistSegments writes the largest heap segments, up to heapBytes, to one new file, together with the
// live segments of obsolete files. It then deletes those files.
func (ix *Index) persistSegments(heapBytes int64) error {
	for _, o := range ix.getBusyOrgIndexes() {
		o.clearIfEmpty()
	}
	// A file is added after its segments are published, so files must be listed first.
	files, damaged := ix.files.listFiles()
	byFile := map[*segment.File][]ownedSegment{}
	for _, o := range ix.getOrgIndexes() {
		for live := range o.published.Load().index.GetSegments() {
			byFile[live.GetFile()] = append(byFile[live.GetFile()], ownedSegment{o, live})
		}
	}
	var obsolete []*storedFile
	var usages []fileUsage
	for _, file := range files {
		live := byFile[file.File]
		if damaged[file.File] || len(live) < len(file.entries) && slices.ContainsFunc(file.entries, ix.isOrgGone) {
			obsolete = append(obsolete, file)
		} else {
			usages = append(usages, fileUsage{file, file.GetSize(), sumSizes(live)})
		}
	}
	obsolete = append(obsolete, selectFiles(usages, ix.indexer.getRewriteBytes())...)
	written := selectLargest(byFile[nil], heapBytes)
	for _, file := range obsolete {
		written = append(written, byFile[file.File]...)
	}
	err := ix.indexer.writeOutsideReserve(sumSizes(written), func() error { return ix.replaceFiles(written, obsolete) })
	if errors.Is(err, diskspace.ErrReserved) {
		return cmp.Or(ix.shrinkFiles(obsolete, byFile), err)
	}
	return err
}

// replaceFiles requires that written has all live segments of obsolete.
func (ix *Index) replaceFiles(written []ownedSegment, obsolete []*storedFile) error {
	if err := ix.moveToNewFile(written); err != nil || len(written)+len(obsolete) == 0 {
		return err
	}
	if err := ix.files.syncDirectory(0); err != nil {
		return err
	}
	return ix.files.deleteFiles(obsolete)
}

func sumSizes(segments []ownedSegment) (byteCount int) {
	for _, owned := range segments {
		byteCount += owned.segment.GetSize()
	}
	return byteCount
}

func selectLargest(segments []ownedSegment, byteCount int64) []ownedSegment {
	slices.SortFunc(segments, func(a, b ownedSegment) int { return cmp.Compare(b.segment.GetSize(), a.segment.GetSize()) })
	count := 0
	for ; count < len(segments) && byteCount > 0; count++ {
		byteCount -= int64(segments[count].segment.GetSize())
	}
	return segments[:count]
}

// isOrgGone reports whether the partition has no document of the entry's organization. That covers an
// organization that a split has moved, since this partition would not learn of its erasure.
func (ix *Index) isOrgGone(entry segment.Entry) bool {
	return ix.catalog.GetView(entry.Org).Size.DocumentCount == 0
}

// fileUsage is the size of a file, and of its segments that an index still holds.
type fileUsage struct {
	file                  *storedFile
	totalBytes, liveBytes int
}

func (u fileUsage) getLiveShare() float64 { return float64(u.liveBytes) / float64(u.totalBytes) }

// selectFiles returns the files without a live segment, the small ones if they are too many, and
// the emptiest large ones until the others have few dead bytes or rewriteBytes would be copied.
func selectFiles(usages []fileUsage, rewriteBytes int) (obsolete []*storedFile) {
	var small []*storedFile
	var large []fileUsage
	excessBytes := 0
	for _, usage := range usages {
		switch {
		case usage.liveBytes == 0:
			obsolete = append(obsolete, usage.file)
		case usage.totalBytes < smallFileBytes:
			small = append(small, usage.file)
		default:
			large = append(large, usage)
			excessBytes += usage.totalBytes - usage.liveBytes - usage.liveBytes/liveBytesPerDeadByte
		}
	}
	slices.SortFunc(large, func(a, b fileUsage) int { return cmp.Compare(a.getLiveShare(), b.getLiveShare()) })
	for _, usage := range large {
		if excessBytes <= 0 || rewriteBytes <= 0 {
			break
		}
		obsolete = append(obsolete, usage.file)
		excessBytes -= usage.totalBytes - usage.liveBytes
		rewriteBytes -= usage.liveBytes
	}
	if len(small) > maxSmallFileCount {
		return append(obsolete, small...)
	}
	return obsolete
}

func (ix *Index) moveToNewFile(moved []ownedSegment) error {
	if len(moved) == 0 {
		return nil
	}
	entries := make([]segment.Entry, len(moved))
	for i, owned := range moved {
		entries[i] = segment.Entry{Org: owned.orgIndex.org.Name, Segment: owned.segment}
	}
	file, err := ix.files.writeFile(func(output io.Writer) error { return segment.WriteFile(output, entries) })
	if err != nil {
		// A damaged segment fails every copy until it is discarded.
		for _, owned := range moved {
			if corruption := owned.segment.Verify(); corruption != nil {
				owned.orgIndex.handleIndexError(corruption)
			}
		}
		return err
	}
	if err := ix.files.commitFile(file, ix.getDiskClass()); err != nil {
		return err
	}
	for i, owned := range moved {
		owned.orgIndex.mutex.Lock()
		owned.orgIndex.index.ReplaceSegment(owned.segment, file.entries[i].Segment)
		owned.orgIndex.publishLocked()
		owned.orgIndex.mutex.Unlock()
	}
	ix.files.addFile(file)
	return nil
}
