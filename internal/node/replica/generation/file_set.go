package generation

import (
	"cmp"
	"errors"
	"io/fs"
	"maps"
	"slices"
	"strconv"
	"strings"
	"sync"
	"syscall"
	"time"

	"github.com/genswitch/genswitch/internal/base/ctxtime"
	"github.com/genswitch/genswitch/internal/engine/analysis"
	"github.com/genswitch/genswitch/internal/engine/segment"
	"github.com/genswitch/genswitch/internal/load/pressure"
)

const (
	fileSuffix = ".seg"
	// Freeing a file's blocks costs the disk about as much as writing 1/deletionCostDivisor of them.
	deletionCostDivisor = 8
	// A virtual machine that frees gigabytes of memory at once stalls its network for up to 100 ms at a time (journal/search-load.md).
	// The page reserve grows at the same rate, and so takes over the pages of a dropped generation.
	memoryBytesPerSecond = 64 << 20
)

// storedFile is an open segment file. It is immutable.
type storedFile struct {
	*segment.File
	path    string
	entries []segment.Entry
}

// fileSet is the directory of one generation.
type fileSet struct {
	indexer   *Indexer
	directory string

	// mutex is a leaf, apart from the scheduler's.
	mutex sync.Mutex
	// files holds the files whose segments have been attached.
	files      map[*segment.File]*storedFile
	damaged    map[*segment.File]bool
	totalBytes int64
	nextNumber uint64
	version    *fileVersion
	// orphanPaths holds the unattached files whose removal has failed. Their numbers are below nextNumber, so none is reused.
	orphanPaths []string
}

// fileVersion counts the readers that started while it was current. A reader can reach the files of
// later versions too, so each version holds a reference to its successor, as the set does to the last.
type fileVersion struct {
	set            *fileSet
	referenceCount int
	// removed holds the files that next lacks.
	removed []*storedFile
	next    *fileVersion
}

func newFileSet(x *Indexer, directory string) *fileSet {
	s := &fileSet{indexer: x, directory: directory, files: map[*segment.File]*storedFile{}, damaged: map[*segment.File]bool{}}
	s.version = &fileVersion{set: s, referenceCount: 1}
	return s
}

// pinFiles keeps the segments of every index view that is loaded afterwards readable, until release.
func (s *fileSet) pinFiles() *fileVersion {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.version.referenceCount++
	return s.version
}

func (v *fileVersion) release() {
	x := v.set.indexer
	v.set.mutex.Lock()
	defer v.set.mutex.Unlock()
	for v.referenceCount--; v.referenceCount == 0; v.referenceCount-- {
		for _, removed := range v.removed {
			x.queueRelease(removed)
		}
		v = v.next
	}
}

func (x *Indexer) queueRelease(removed *storedFile) {
	x.scheduler.submitJob(job{class: reclaimClass, run: func() { x.releaseFile(removed) }})
}

// releaseFile returns the disk space first, since moves and the next build may wait for that.
func (x *Indexer) releaseFile(removed *storedFile) {
	_ = x.Pressure.Spend(x.context, pressure.Build, int64(removed.GetSize()/deletionCostDivisor)) // It fails only at Close.
	releaseMemory, diskErr := removed.ReleaseDiskSpace()
	x.scheduler.submitJob(job{class: unmapClass, run: func() {
		byteCount, memoryErr := releaseMemory()
		if err := errors.Join(diskErr, memoryErr); err != nil {
			x.Logger.Warn("cannot close a segment file", "path", removed.path, "error", err)
		}
		// Blocks that the cache has evicted meanwhile cause no wait, which bounds the queue.
		if state := x.Pressure.GetState(); state.HasSearches && !state.IsPaging {
			ctxtime.TrySleep(x.context, time.Duration(byteCount)*time.Second/memoryBytesPerSecond)
		}
	}})
}

// openFiles returns the files on disk, newest first. It deletes incomplete and damaged files, whose
// documents the scan indexes again. After any other failure it deletes nothing.
func (s *fileSet) openFiles(scheme *analysis.Scheme) (files []*storedFile, err error) {
	filesystem := s.indexer.FS
	names, err := filesystem.List(s.directory)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	slices.Sort(names)
	unusable := map[string]error{}
	for _, name := range slices.Backward(names) {
		path := filesystem.PathJoin(s.directory, name)
		digits, extension, _ := strings.Cut(name, fileSuffix)
		number, err := strconv.ParseUint(digits, 16, 64)
		if err != nil {
			continue
		}
		s.nextNumber = max(s.nextNumber, number+1)
		if extension != "" {
			unusable[path] = errors.New("the file has a temporary name")
			continue
		}
		file, entries, err := s.indexer.reopenFile(path)
		if err == nil {
			err = segment.CheckAnalysisVersion(entries, scheme)
		}
		switch _, isCorrupt := errors.AsType[*segment.CorruptionError](err); {
		case isCorrupt || errors.Is(err, syscall.EIO):
			unusable[path] = err
		case err != nil:
			return nil, err
		default:
			files = append(files, &storedFile{file, path, entries})
		}
	}
	for path, cause := range unusable {
		cause = errors.Join(cause, s.removeOrphan(path))
		s.indexer.Logger.Warn("deleted an incomplete, outdated or damaged segment file", "path", path, "error", cause)
	}
	return files, nil
}

// continueNumbering keeps the new files of s, which is not in use yet, from replacing its links to the files of parent.
func (s *fileSet) continueNumbering(parent *fileSet) {
	parent.mutex.Lock()
	defer parent.mutex.Unlock()
	s.nextNumber = parent.nextNumber
}

// removeOrphan removes an unattached file. Sweeps retry a failure, since no erasure would reach the file.
func (s *fileSet) removeOrphan(path string) error {
	err := s.indexer.FS.Remove(path)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		s.orphanPaths = append(s.orphanPaths, path)
	}
	return err
}

func (s *fileSet) hasOrphans() bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return len(s.orphanPaths) > 0
}

// retryOrphanRemovals must not run once the generation is closed, when another fileSet may use the same paths.
func (s *fileSet) retryOrphanRemovals() {
	s.mutex.Lock()
	paths := s.orphanPaths
	s.orphanPaths = nil
	s.mutex.Unlock()
	var firstErr error
	for _, path := range paths {
		firstErr = cmp.Or(firstErr, s.removeOrphan(path))
	}
	if firstErr != nil {
		s.indexer.Logger.Warn("cannot delete an unused segment file", "directory", s.directory, "error", firstErr)
	}
}

// addFile must follow the publication of the file's segments, or a sweep would take it for obsolete.
func (s *fileSet) addFile(added *storedFile) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.files[added.File] = added
	s.totalBytes += int64(added.GetSize())
}

func (s *fileSet) markDamaged(file *segment.File) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.files[file] != nil {
		s.damaged[file] = true
	}
}

func (s *fileSet) listFiles() (files []*storedFile, damaged map[*segment.File]bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return slices.Collect(maps.Values(s.files)), maps.Clone(s.damaged)
}

func (s *fileSet) getTotalBytes() int64 {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.totalBytes
}

// deleteFiles requires that no published index has a segment of files.
func (s *fileSet) deleteFiles(files []*storedFile) error {
	for _, file := range files {
		if err := s.indexer.FS.Remove(file.path); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	s.removeFiles(files)
	return nil
}

// removeFiles closes files once the current readers have finished.
func (s *fileSet) removeFiles(files []*storedFile) {
	s.mutex.Lock()
	for _, file := range files {
		delete(s.files, file.File)
		delete(s.damaged, file.File)
		s.totalBytes -= int64(file.GetSize())
	}
	previous := s.version
	s.version = &fileVersion{set: s, referenceCount: 2}
	previous.removed, previous.next = files, s.version
	s.mutex.Unlock()
	previous.release()
}
