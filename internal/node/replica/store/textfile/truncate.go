package textfile

import (
	"errors"
	"fmt"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// TruncateFiles durably shortens each file to its entry in sizes, and deletes the files without an entry. It must precede every
// other use of the set. Neither the current index nor the one that would survive a crash may refer to the removed bytes.
func (s *Set) TruncateFiles(sizes map[Number]int64) (err error) {
	for _, f := range s.getFiles() {
		if f.isStaged.Load() {
			continue
		}
		if size, isReferenced := sizes[f.number]; !isReferenced {
			s.RetireFile(f.number)
		} else if size < f.size.Load() {
			err = errors.Join(err, s.truncateFile(f, size))
		}
	}
	return errors.Join(err, s.DeleteRetiredFiles())
}

func (s *Set) truncateFile(f *file, size int64) error {
	handle, err := s.filesystem.OpenReadWrite(f.path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	if err := syscall.Ftruncate(int(handle.Fd()), size); err != nil {
		return errors.Join(fmt.Errorf("truncate %s to %d bytes: %w", f.path, size, err), handle.Close())
	}
	f.size.Store(size)
	f.syncedSize.Store(size)
	return errors.Join(handle.Sync(), handle.Close())
}
