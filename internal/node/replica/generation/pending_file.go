package generation

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"

	"github.com/genswitch/genswitch/internal/base/statefile"
	"github.com/genswitch/genswitch/internal/engine/blockcache"
	"github.com/genswitch/genswitch/internal/engine/segment"
	"github.com/genswitch/genswitch/internal/load/pressure"
)

const (
	// temporarySuffix marks a file that is not yet in use.
	temporarySuffix = ".tmp"
	syncStepBytes   = 512 << 10
)

// createFile lets produce write a file at a temporary path, and then opens and verifies it. If the cache has room, that also
// loads it, so the first queries are as fast as later ones. commitFile or discardFile must follow.
func (s *fileSet) createFile(produce func(path string) error) (_ *storedFile, err error) {
	s.mutex.Lock()
	file := &storedFile{path: s.indexer.FS.PathJoin(s.directory, fmt.Sprintf("%016x%s", s.nextNumber, fileSuffix))}
	s.nextNumber++
	s.mutex.Unlock()
	if err = s.indexer.FS.MkdirAll(s.directory, 0o700); err == nil {
		err = produce(file.path + temporarySuffix)
	}
	if err == nil {
		s.indexer.Pressure.RunInBackground(func() { err = file.openAndVerify(s.indexer.cache) })
	}
	if err != nil {
		s.discardFile(file)
		return nil, err
	}
	return file, nil
}

// openAndVerify returns no *segment.CorruptionError, which would name a segment of an index.
func (f *storedFile) openAndVerify(cache *blockcache.Cache) (err error) {
	var yielder pressure.Yielder
	f.File, f.entries, err = segment.LoadFile(cache, f.path+temporarySuffix, func(int) error {
		yielder.YieldAfterLongStep()
		return nil
	})
	for _, entry := range f.entries {
		// The gate asks again, by when the IDs may have left the memory.
		entry.Segment.HasMatchingKeyHashes()
	}
	if err != nil {
		return errors.New("verify a new segment file: " + err.Error())
	}
	return nil
}

// writeFile is createFile for content that this process writes.
func (s *fileSet) writeFile(write func(io.Writer) error) (*storedFile, error) {
	return s.createFile(func(path string) error {
		// The file is read before it is synced, so its bytes must go to the kernel, as those of a worker do.
		output, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
		if err != nil {
			return err
		}
		return errors.Join(write(output), output.Close())
	})
}

// commitFile syncs a created file within the disk budget of class, and gives it its name. After a failure
// it discards the file. A crash before syncDirectory can lose the name, which costs only indexing.
func (s *fileSet) commitFile(file *storedFile, class pressure.Class) error {
	err := s.syncFile(context.Background(), file.path+temporarySuffix, file.GetSize(), class)
	if err == nil {
		err = s.indexer.FS.Rename(file.path+temporarySuffix, file.path)
	}
	if err != nil {
		s.discardFile(file)
		return err
	}
	file.DropPageCache()
	return nil
}

// syncFile stops within syncStepBytes after ctx ends.
func (s *fileSet) syncFile(ctx context.Context, path string, size int, class pressure.Class) error {
	opened, err := s.indexer.Pressure.WrapBackground(s.indexer.FS, class).Open(path)
	if err != nil {
		return err
	}
	for offset := 0; offset < size && err == nil; offset += syncStepBytes {
		if err = ctx.Err(); err == nil {
			_, err = opened.SyncTo(int64(min(offset+syncStepBytes, size)))
		}
	}
	if err == nil {
		err = opened.Sync()
	}
	return errors.Join(err, opened.Close())
}

// discardFile leaves to the next sweep what it cannot delete. A peer may still be copying the file, so the garbage collector closes it.
func (s *fileSet) discardFile(file *storedFile) { _ = s.removeOrphan(file.path + temporarySuffix) }

// syncDirectory makes the names of the committed files durable, and the names of parentCount directories above them.
func (s *fileSet) syncDirectory(parentCount int) (err error) {
	for path := s.directory; err == nil && parentCount >= 0; path, parentCount = s.indexer.FS.PathDir(path), parentCount-1 {
		err = statefile.SyncDirectory(s.indexer.FS, path)
	}
	return err
}
