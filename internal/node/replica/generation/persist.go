package generation

import (
	"cmp"
	"errors"
	"io/fs"
	"maps"
	"slices"
	"time"

	"github.com/genswitch/genswitch/internal/engine/segment"
)

const (
	// Heap segments are written out at this size or age, which bounds what a restart indexes again.
	persistThresholdBytes = 8 << 20
	persistInterval       = 10 * time.Second
	persistRetryInterval  = time.Second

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
	// unpersistedBytes is an upper bound on the size of the heap segments.
	unpersistedBytes int
	// nextPersistAt is when unpersisted segments are written whatever their size.
	nextPersistAt time.Time
	retryAt       time.Time
	isPersisting  bool
	// damagedFiles have a corrupt segment. The next pass moves their other segments and deletes them.
	damagedFiles []*segment.File
}

func (g *Generation) addUnpersistedBytes(count int) {
	g.mutex.Lock()
	if g.unpersistedBytes == 0 && !g.needsSweep.Load() {
		g.nextPersistAt = time.Now().Add(persistInterval)
	}
	g.unpersistedBytes += count
	g.mutex.Unlock()
	g.startPersistIfDue()
}

func (g *Generation) markDamaged(file *segment.File) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if g.files[file] != nil && !slices.Contains(g.damagedFiles, file) {
		g.damagedFiles = append(g.damagedFiles, file)
		g.needsSweep.Store(true)
	}
}

func (g *Generation) startPersistIfDue() {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	now := time.Now()
	completesScan := g.scan.isStarted && g.scan.pendingCount == 0 && !g.scan.isDurable
	hasChanged := g.unpersistedBytes > 0 || g.needsSweep.Load()
	isDue := completesScan || g.unpersistedBytes >= persistThresholdBytes || hasChanged && now.After(g.nextPersistAt)
	if !isDue || g.isPersisting || g.isClosed || now.Before(g.retryAt) {
		return
	}
	g.isPersisting = true
	g.needsSweep.Store(false)
	persistedBytes := g.unpersistedBytes
	g.running.Go(func() {
		g.finishPersist(persistedBytes, completesScan, g.persistSegments())
		g.resumeJobs()
		g.startPersistIfDue()
	})
}

func (g *Generation) finishPersist(persistedBytes int, completesScan bool, err error) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	g.isPersisting = false
	if err != nil {
		g.indexer.Logger.Error("cannot write segments", "directory", g.directory, "error", err)
		g.needsSweep.Store(true)
		g.retryAt = time.Now().Add(persistRetryInterval)
		return
	}
	g.unpersistedBytes -= persistedBytes
	g.nextPersistAt = time.Now().Add(persistInterval)
	g.scan.isDurable = g.scan.isDurable || completesScan
}

// ownedSegment is a segment with the tracker whose index holds it.
type ownedSegment struct {
	tracker *tracker
	segment *segment.Segment
}

// persistSegments writes all heap segments to one new file, together with the live segments of
// the files that selectFiles picks. It then deletes the files that hold nothing live: whatever
// replaced their segments is durable by then.
func (g *Generation) persistSegments() error {
	// A file is registered after its segments are attached, so files must be listed first.
	g.mutex.RLock()
	files, obsolete, busy := maps.Clone(g.files), slices.Clone(g.damagedFiles), slices.Collect(maps.Keys(g.busy))
	g.mutex.RUnlock()
	for _, t := range busy {
		t.clearIfEmpty()
	}
	byFile := map[*segment.File][]ownedSegment{}
	for _, t := range g.getTrackers() {
		for live := range t.published.Load().index.GetSegments() {
			byFile[live.GetFile()] = append(byFile[live.GetFile()], ownedSegment{t, live})
		}
	}
	var others []*segment.File
	for file, entries := range files {
		switch {
		case slices.Contains(obsolete, file):
		case len(byFile[file]) < len(entries) && slices.ContainsFunc(entries, g.isOrgGone):
			obsolete = append(obsolete, file)
		default:
			others = append(others, file)
		}
	}
	obsolete = append(obsolete, g.selectObsoleteFiles(others, byFile)...)
	written := byFile[nil]
	for _, file := range obsolete {
		written = append(written, byFile[file]...)
	}
	if err := g.moveToNewFile(written); err != nil {
		return err
	}
	for _, file := range obsolete {
		if err := g.indexer.FS.Remove(file.GetPath()); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
		g.mutex.Lock()
		delete(g.files, file)
		g.damagedFiles = slices.DeleteFunc(g.damagedFiles, func(other *segment.File) bool { return other == file })
		g.mutex.Unlock()
	}
	return nil
}

// isOrgGone reports whether the partition has no document of the entry's organization. That covers an
// organization that a split has moved, since this partition would not learn of its erasure.
func (g *Generation) isOrgGone(entry segment.Entry) bool {
	return g.catalog.GetView(entry.Org).Size.DocumentCount == 0
}

func (g *Generation) selectObsoleteFiles(files []*segment.File, byFile map[*segment.File][]ownedSegment) []*segment.File {
	usages := make([]fileUsage, len(files))
	for i, file := range files {
		usages[i] = fileUsage{file: file, totalBytes: file.GetSize()}
		for _, owned := range byFile[file] {
			usages[i].liveBytes += owned.segment.GetSize()
		}
	}
	if g.indexer.isDiskFull.Load() {
		return selectFiles(usages, 0)
	}
	return selectFiles(usages, maxRewriteBytes)
}

// fileUsage is the size of a file, and of its segments that an index still holds.
type fileUsage struct {
	file                  *segment.File
	totalBytes, liveBytes int
}

func (u fileUsage) getLiveShare() float64 { return float64(u.liveBytes) / float64(u.totalBytes) }

// selectFiles returns the files without a live segment, the small ones if they are too many, and
// the emptiest large ones until the others have few dead bytes or rewriteBytes would be copied.
func selectFiles(usages []fileUsage, rewriteBytes int) (obsolete []*segment.File) {
	var small []*segment.File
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

func (g *Generation) moveToNewFile(moved []ownedSegment) error {
	if len(moved) == 0 {
		return nil
	}
	entries := make([]segment.Entry, len(moved))
	for i, owned := range moved {
		entries[i] = segment.Entry{Org: owned.tracker.org.Name, Segment: owned.segment}
	}
	file, copies, err := g.writeFile(entries)
	if err != nil {
		// A damaged segment fails every copy until it is discarded.
		for _, owned := range moved {
			if corruption := owned.segment.Verify(); corruption != nil {
				owned.tracker.handleIndexError(corruption)
			}
		}
		return err
	}
	for i, owned := range moved {
		owned.tracker.mutex.Lock()
		owned.tracker.index.ReplaceSegment(owned.segment, copies[i].Segment)
		owned.tracker.publishLocked()
		owned.tracker.mutex.Unlock()
	}
	g.registerFile(file, copies)
	return nil
}
