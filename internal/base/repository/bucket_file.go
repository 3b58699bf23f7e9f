package repository

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"iter"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sync/semaphore"

	"github.com/genswitch/genswitch/internal/base/statefile"
)

// These bound the threads that silent file servers can block: for one repository, which must not stop the others, and for all.
const (
	maxRepositoryCallCount = 256
	maxFileCallCount       = 16 * maxRepositoryCallCount
)

var (
	fileCallSlots = semaphore.NewWeighted(maxFileCallCount)
	// callSlotsByRoot maps each fileBucket.root to its *semaphore.Weighted.
	callSlotsByRoot sync.Map
)

// acquireCallSlots waits until one more call to root is allowed.
func acquireCallSlots(ctx context.Context, root string) (release func(), _ error) {
	stored, _ := callSlotsByRoot.LoadOrStore(root, semaphore.NewWeighted(maxRepositoryCallCount))
	rootSlots := stored.(*semaphore.Weighted)
	if err := rootSlots.Acquire(ctx, 1); err != nil {
		return nil, err
	}
	if err := fileCallSlots.Acquire(ctx, 1); err != nil {
		rootSlots.Release(1)
		return nil, err
	}
	return func() {
		fileCallSlots.Release(1)
		rootSlots.Release(1)
	}, nil
}

// fileBucket is a directory that all nodes have mounted.
type fileBucket struct {
	root string
	// timeout bounds one call.
	timeout time.Duration
	// filesystem creates and syncs directories.
	filesystem vfs.FS
}

// checkMount tells an absent object with name from an absent filesystem, whose mount point is an empty local directory.
func (b fileBucket) checkMount(name string) error {
	if name == descriptorName || name == "." {
		return nil
	}
	_, err := os.Stat(filepath.Join(b.root, descriptorName))
	if errors.Is(err, fs.ErrNotExist) {
		return fmt.Errorf("the object %q has disappeared: the directory is unmounted or deleted", descriptorName)
	}
	return err
}

// runFileCall abandons call, which concerns name, when ctx ends or after the timeout: a system call on a network filesystem can block for ever.
func runFileCall[Result any](ctx context.Context, b fileBucket, name string, call func(context.Context) (Result, error)) (none Result, _ error) {
	ctx, cancel := context.WithTimeout(ctx, b.timeout)
	defer cancel()
	release, err := acquireCallSlots(ctx, b.root)
	if err != nil {
		return none, err
	}
	var result Result
	done := make(chan error, 1)
	go func() {
		defer release()
		err := b.checkMount(name)
		if err == nil {
			result, err = call(ctx)
			err = cmp.Or(b.checkMount(name), err)
		}
		done <- err
	}()
	select {
	case err := <-done:
		return result, err
	case <-ctx.Done():
		return none, ctx.Err()
	}
}

func (b fileBucket) runChange(ctx context.Context, name string, change func(context.Context) error) error {
	_, err := runFileCall(ctx, b, name, func(ctx context.Context) (any, error) { return nil, change(ctx) })
	return err
}

func (b fileBucket) readObject(ctx context.Context, name string) ([]byte, error) {
	return runFileCall(ctx, b, name, func(context.Context) ([]byte, error) { return os.ReadFile(filepath.Join(b.root, name)) })
}

func (b fileBucket) writeObject(ctx context.Context, name string, content []byte, isExclusive bool) error {
	return b.runChange(ctx, name, func(ctx context.Context) error {
		return b.writeFile(ctx, filepath.Join(b.root, name), content, isExclusive)
	})
}

func (b fileBucket) writeReserved(ctx context.Context, name string, _ []byte, buildContent func(context.Context) ([]byte, error)) error {
	return b.runChange(ctx, name, func(ctx context.Context) error {
		return b.buildFile(ctx, filepath.Join(b.root, name), buildContent, false)
	})
}

func (b fileBucket) writeFile(ctx context.Context, path string, content []byte, isExclusive bool) error {
	return b.buildFile(ctx, path, func(context.Context) ([]byte, error) { return content, nil }, isExclusive)
}

// buildFile calls buildContent once the temporary file exists.
func (b fileBucket) buildFile(ctx context.Context, path string, buildContent func(context.Context) ([]byte, error), isExclusive bool) error {
	directory := filepath.Dir(path)
	if err := statefile.CreateDirectory(b.filesystem, directory); err != nil {
		return err
	}
	file, err := os.CreateTemp(directory, filepath.Base(path)+".*"+temporarySuffix)
	if err != nil {
		return err
	}
	defer func() { _ = os.Remove(file.Name()) }() // A rename has removed it already.
	content, err := buildContent(ctx)
	if err == nil {
		_, err = file.Write(content)
	}
	if err := errors.Join(err, file.Sync(), file.Close()); err != nil {
		return err
	}
	if err := ctx.Err(); err != nil {
		// The caller has given up, and may have written a later version.
		return err
	}
	publishFile := os.Rename
	if isExclusive {
		publishFile = os.Link
	}
	if err := publishFile(file.Name(), path); errors.Is(err, fs.ErrNotExist) {
		// Writing content again could undo the erasure that has deleted the file. The object itself must not count as missing.
		return fmt.Errorf("the temporary file %s has been deleted during the write", file.Name())
	} else if err != nil {
		return err
	}
	return statefile.SyncDirectory(b.filesystem, directory)
}

func (b fileBucket) updateObject(ctx context.Context, name string, modify func([]byte) ([]byte, error)) error {
	return b.runChange(ctx, name, func(ctx context.Context) error { return b.updateFile(ctx, filepath.Join(b.root, name), modify) })
}

func (b fileBucket) updateFile(ctx context.Context, path string, modify func([]byte) ([]byte, error)) error {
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
		return b.updateFile(ctx, path, modify)
	}
	content, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	if content, err = modify(content); err != nil || content == nil {
		return err
	}
	return b.writeFile(ctx, path, content, false)
}

func (b fileBucket) listObjects(ctx context.Context, directory string) iter.Seq2[string, error] {
	return func(yield func(string, error) bool) { b.walkDirectory(ctx, directory, directory, yield) }
}

// walkDirectory is a part of the listing of top. It returns false once yield has.
func (b fileBucket) walkDirectory(ctx context.Context, top, directory string, yield func(string, error) bool) bool {
	entries, err := runFileCall(ctx, b, top, func(context.Context) ([]fs.DirEntry, error) { return os.ReadDir(filepath.Join(b.root, directory)) })
	if err != nil && !errors.Is(err, fs.ErrNotExist) && directory != "lost+found" {
		return yield("", err)
	}
	for _, entry := range entries {
		if name := filepath.Join(directory, entry.Name()); entry.IsDir() && !b.walkDirectory(ctx, top, name, yield) || !entry.IsDir() && !yield(name, nil) {
			return false
		}
	}
	return true
}

func (b fileBucket) deleteObjects(ctx context.Context, names []string) error {
	return b.runChange(ctx, names[0], func(context.Context) error {
		var directories []string
		for _, name := range names {
			if err := os.Remove(filepath.Join(b.root, name)); err != nil && !errors.Is(err, fs.ErrNotExist) {
				return err
			}
			directories = append(directories, filepath.Dir(name))
		}
		// Without this, a power loss could bring erased lines back after the erasure's pending record is gone.
		for _, directory := range slices.Compact(directories) {
			path := filepath.Join(b.root, directory)
			if err := statefile.SyncDirectory(b.filesystem, path); err != nil && !errors.Is(err, fs.ErrNotExist) {
				return err
			}
			if strings.HasPrefix(directory, chunksDirectory) {
				_ = os.Remove(path) // This fails until its last chunk is gone.
			}
		}
		return nil
	})
}

// deleteOldVersions has nothing to delete. A file system's snapshots are beyond its reach.
func (fileBucket) deleteOldVersions(context.Context, string, string, func(string) bool) error {
	return nil
}
