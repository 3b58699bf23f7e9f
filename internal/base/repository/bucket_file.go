package repository

import (
	"context"
	"errors"
	"io/fs"
	"iter"
	"os"
	"path/filepath"
	"strings"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sync/semaphore"

	"github.com/genswitch/genswitch/internal/base/statefile"
)

// maxFileCallCount bounds the threads that a silent file server can block.
const maxFileCallCount = 256

var fileCallSlots = semaphore.NewWeighted(maxFileCallCount)

// runFileCall abandons call when ctx ends or after requestTimeout, since a system call on a network filesystem can block for ever.
func runFileCall[Result any](ctx context.Context, call func() (Result, error)) (none Result, _ error) {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	if err := fileCallSlots.Acquire(ctx, 1); err != nil {
		return none, err
	}
	var result Result
	done := make(chan error, 1)
	go func() {
		defer fileCallSlots.Release(1)
		var err error
		result, err = call()
		done <- err
	}()
	select {
	case err := <-done:
		return result, err
	case <-ctx.Done():
		return none, ctx.Err()
	}
}

func runFileChange(ctx context.Context, change func() error) error {
	_, err := runFileCall(ctx, func() (any, error) { return nil, change() })
	return err
}

// fileBucket is a directory that all nodes have mounted.
type fileBucket struct{ root string }

func (b fileBucket) readObject(ctx context.Context, name string) ([]byte, error) {
	return runFileCall(ctx, func() ([]byte, error) { return os.ReadFile(filepath.Join(b.root, name)) })
}

func (b fileBucket) writeObject(ctx context.Context, name string, content []byte, isExclusive bool) error {
	return runFileChange(ctx, func() error { return writeFile(filepath.Join(b.root, name), content, isExclusive) })
}

func writeFile(path string, content []byte, isExclusive bool) error {
	directory := filepath.Dir(path)
	if err := statefile.CreateDirectory(vfs.Default, directory); err != nil {
		return err
	}
	file, err := os.CreateTemp(directory, filepath.Base(path)+".*"+temporarySuffix)
	if err != nil {
		return err
	}
	defer func() { _ = os.Remove(file.Name()) }() // A rename has removed it already.
	_, err = file.Write(content)
	if err := errors.Join(err, file.Sync(), file.Close()); err != nil {
		return err
	}
	publishFile := os.Rename
	if isExclusive {
		publishFile = os.Link
	}
	if err := publishFile(file.Name(), path); errors.Is(err, fs.ErrNotExist) {
		// An erasure has deleted the temporary file. The object itself must not count as missing.
		return writeFile(path, content, isExclusive)
	} else if err != nil {
		return err
	}
	return statefile.SyncDirectory(vfs.Default, directory)
}

func (b fileBucket) updateObject(ctx context.Context, name string, modify func([]byte) ([]byte, error)) error {
	return runFileChange(ctx, func() error { return updateFile(filepath.Join(b.root, name), modify) })
}

func updateFile(path string, modify func([]byte) ([]byte, error)) error {
	file, err := os.OpenFile(path, os.O_RDWR, 0)
	if err != nil {
		return err
	}
	defer func() { _ = file.Close() }() // It was only locked.
	if err := syscall.Flock(int(file.Fd()), syscall.LOCK_EX); err != nil {
		return err
	}
	locked, lockedErr := file.Stat()
	current, currentErr := os.Stat(path)
	if err := errors.Join(lockedErr, currentErr); err != nil {
		return err
	} else if !os.SameFile(locked, current) {
		return updateFile(path, modify)
	}
	content, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	if content, err = modify(content); err != nil || content == nil {
		return err
	}
	return writeFile(path, content, false)
}

func (b fileBucket) listObjects(ctx context.Context, directory string) iter.Seq2[string, error] {
	return func(yield func(string, error) bool) { b.walkDirectory(ctx, directory, yield) }
}

// walkDirectory returns false once yield has.
func (b fileBucket) walkDirectory(ctx context.Context, directory string, yield func(string, error) bool) bool {
	entries, err := runFileCall(ctx, func() ([]fs.DirEntry, error) { return os.ReadDir(filepath.Join(b.root, directory)) })
	if err != nil && !errors.Is(err, fs.ErrNotExist) && directory != "lost+found" {
		return yield("", err)
	}
	for _, entry := range entries {
		if name := filepath.Join(directory, entry.Name()); entry.IsDir() && !b.walkDirectory(ctx, name, yield) || !entry.IsDir() && !yield(name, nil) {
			return false
		}
	}
	return true
}

func (b fileBucket) deleteObjects(ctx context.Context, names []string) error {
	return runFileChange(ctx, func() error {
		for _, name := range names {
			path := filepath.Join(b.root, name)
			if err := os.Remove(path); err != nil && !errors.Is(err, fs.ErrNotExist) {
				return err
			}
			if strings.HasPrefix(name, chunksDirectory) {
				_ = os.Remove(filepath.Dir(path)) // This fails until its last chunk is gone.
			}
		}
		return nil
	})
}
