package wal

import (
	"bytes"
	"errors"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"
)

// After a failed sync, Linux keeps the pages readable but clean: only another write gets them to the disk.
func TestOpenRewritesBatchWhoseSyncFailed(t *testing.T) {
	cache, path := vfs.NewMem(), getTestSegmentPath(1)
	var failsSync atomic.Bool
	var disk []byte
	filesystem := writebackFS{cache, &failsSync, &disk}
	first := openLog(t, filesystem, 1<<20)
	first.appendPayload("durable")
	disk = readFile(t, cache, path)
	failsSync.Store(true)
	first.Append([]Record{{Data: []byte("cached")}}, func([]Location) { t.Error("a failed append was acknowledged") })
	if err := <-first.failures; !errors.Is(err, syscall.EIO) {
		t.Fatalf("error is %v, expected EIO", err)
	}
	require.NoError(t, first.Close())

	second := openLog(t, filesystem, 1<<20)
	second.appendPayload("later")
	require.NoError(t, second.Close())
	writeFile(t, cache, path, disk)
	if payloads := openLog(t, cache, 1<<20).payloads; string(bytes.Join(payloads, []byte(" "))) != "durable cached later" {
		t.Fatalf("payloads are %q, expected all three", payloads)
	}
}

// writebackFS fails one sync on request, and copies the writes to reopened files into disk.
type writebackFS struct {
	vfs.FS
	failsSync *atomic.Bool
	disk      *[]byte
}

type failingSyncFile struct {
	vfs.File
	failsSync *atomic.Bool
}

type reopenedFile struct {
	vfs.File
	disk *[]byte
}

func (f writebackFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := f.FS.Create(name, category)
	return failingSyncFile{file, f.failsSync}, err
}

func (f writebackFS) OpenReadWrite(name string, category vfs.DiskWriteCategory, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := f.FS.OpenReadWrite(name, category, options...)
	return reopenedFile{file, f.disk}, err
}

func (f failingSyncFile) SyncData() error {
	if f.failsSync.Swap(false) {
		return syscall.EIO
	}
	return f.File.SyncData()
}

func (f reopenedFile) WriteAt(data []byte, offset int64) (int, error) {
	*f.disk = append(*f.disk, make([]byte, max(0, int(offset)+len(data)-len(*f.disk)))...)
	copy((*f.disk)[offset:], data)
	return f.File.WriteAt(data, offset)
}

func TestUnreadableSectorIsCorruption(t *testing.T) {
	filesystem := vfs.NewMem()
	require.NoError(t, openLog(t, filesystem, 1<<20).Close())
	_, err := tryOpenLog(errorfs.Wrap(filesystem, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if operation.Kind == errorfs.OpFileReadAt {
			return syscall.EIO
		}
		return nil
	})), 1<<20)
	if !errors.Is(err, ErrCorrupt) {
		t.Fatalf("error is %v, expected ErrCorrupt", err)
	}
}

func TestAppendWaitsForQuota(t *testing.T) {
	var failureCount atomic.Int32
	log := openLog(t, errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if operation.Kind == errorfs.OpFileWrite && failureCount.Add(-1) >= 0 {
			return syscall.EDQUOT
		}
		return nil
	})), 1<<20)
	failureCount.Store(1)
	durable := make(chan struct{})
	log.Append([]Record{{Data: []byte("delayed")}}, func([]Location) { close(durable) })
	select {
	case err := <-log.failures:
		t.Fatal(err)
	case <-durable:
	}
}

func TestLaterVersionWithAnotherHeaderIsNotCorruption(t *testing.T) {
	filesystem := vfs.NewMem()
	require.NoError(t, openLog(t, filesystem, 1<<20).Close())
	writeFile(t, filesystem, getTestSegmentPath(1), append([]byte("GSWL\x09\x00\x00\x00"), make([]byte, 100)...))
	if _, err := tryOpenLog(filesystem, 1<<20); err == nil || errors.Is(err, ErrCorrupt) {
		t.Fatalf("error is %v, expected one about the version", err)
	}
}

func TestFailedRemovalOfSegmentIsRetried(t *testing.T) {
	var hasFailed atomic.Bool
	memory := vfs.NewMem()
	log := openLog(t, errorfs.Wrap(memory, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if operation.Kind == errorfs.OpRemove && operation.Path == getTestSegmentPath(1) && !hasFailed.Swap(true) {
			return syscall.EIO
		}
		return nil
	})), 1)
	log.appendPayload("released")
	log.ReleaseSegments(log.appendPayload("kept").Segment)
	log.appendPayload("last")
	require.Eventually(t, func() bool {
		_, err := memory.Stat(getTestSegmentPath(1))
		return err != nil && hasFailed.Load()
	}, time.Minute, 10*time.Millisecond)
}
