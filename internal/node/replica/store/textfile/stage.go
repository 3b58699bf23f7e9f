package textfile

import (
	"errors"
	"fmt"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/genswitch/genswitch/internal/base/statefile"
)

// A staged file holds the texts of a snapshot before the index refers to them. It is readable, but neither listed nor truncated.
const stagedSuffix = ".staged"

// Stage writes staged files. It is safe for concurrent use.
type Stage struct {
	set   *Set
	mutex sync.Mutex
	files []*file
}

// NewStage creates no file yet.
func (s *Set) NewStage() *Stage { return &Stage{set: s} }

// Append writes the records of buffer, and returns once the disk has taken them.
func (s *Stage) Append(buffer *Buffer) (Location, error) {
	f, offset, err := s.appendData(buffer.data)
	if err != nil {
		return Location{}, err
	}
	return Location{f.number, uint32(offset), uint32(len(buffer.data))}, f.useHandle(func(handle vfs.File) error {
		_, err := handle.SyncTo(offset + int64(len(buffer.data)))
		return err
	})
}

func (s *Stage) appendData(data []byte) (f *file, offset int64, err error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if len(s.files) == 0 || s.files[len(s.files)-1].size.Load() >= s.set.fileBytes {
		if f, err = s.set.addFile(stagedSuffix); err != nil {
			return nil, 0, err
		}
		s.files = append(s.files, f)
	}
	f = s.files[len(s.files)-1]
	offset, err = f.appendData(data)
	return f, offset, err
}

// ListNumbers must not overlap Append.
func (s *Stage) ListNumbers() (numbers []Number) {
	for _, f := range s.files {
		numbers = append(numbers, f.number)
	}
	return numbers
}

// Sync makes the files durable. No Append may overlap or follow it.
func (s *Stage) Sync() error {
	for _, f := range s.files {
		if err := f.useHandle(vfs.File.SyncData); err != nil {
			return err
		}
		f.syncedSize.Store(f.size.Load())
	}
	return statefile.SyncDirectory(s.set.filesystem, s.set.directory)
}

// AdoptFiles durably makes staged files ordinary ones. The index that would survive a crash must already refer to their records.
func (s *Set) AdoptFiles(numbers []Number) error {
	for _, number := range numbers {
		// A file that an earlier attempt has adopted may have been collected.
		if f, err := s.getFile(number); err == nil && f.isStaged.Load() {
			if err := s.filesystem.Rename(f.path+stagedSuffix, f.path); err != nil {
				return fmt.Errorf("adopt a staged text file: %w", err)
			}
			f.isStaged.Store(false)
		}
	}
	return statefile.SyncDirectory(s.filesystem, s.directory)
}

// DiscardStagedFiles deletes the staged files that isSelected chooses.
func (s *Set) DiscardStagedFiles(isSelected func(Number) bool) (err error) {
	for _, f := range s.getFiles() {
		if f.isStaged.Load() && isSelected(f.number) {
			s.mutex.Lock()
			delete(s.files, f.number)
			s.mutex.Unlock()
			err = errors.Join(err, f.close(), s.removals.RemoveFile(s.filesystem, f.path+stagedSuffix))
		}
	}
	return err
}
