//go:build faults

package fault

import (
	"io"
	"io/fs"
	"strings"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// WrapFilesystem returns the filesystem to use for a node's data directory. Access that bypasses
// it, such as a memory mapping, sees synced data only while Plan.BufferUnsyncedWrites is set.
// An in-memory filesystem is not affected.
func WrapFilesystem(filesystem vfs.FS) vfs.FS {
	if _, isInMemory := vfs.Root(filesystem).(*vfs.MemFS); isInMemory {
		return filesystem
	}
	return faultyFilesystem{filesystem}
}

type faultyFilesystem struct{ vfs.FS }

func (f faultyFilesystem) Unwrap() vfs.FS { return f.FS }

func (f faultyFilesystem) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	return wrapFile(f.FS.Create(name, category))
}

func (f faultyFilesystem) Open(name string, options ...vfs.OpenOption) (vfs.File, error) {
	return wrapFile(f.FS.Open(name, options...))
}

func (f faultyFilesystem) OpenReadWrite(name string, category vfs.DiskWriteCategory, options ...vfs.OpenOption) (vfs.File, error) {
	return wrapFile(f.FS.OpenReadWrite(name, category, options...))
}

func (f faultyFilesystem) OpenDir(name string) (vfs.File, error) {
	return wrapFile(f.FS.OpenDir(name))
}

func (f faultyFilesystem) ReuseForWrite(oldName, newName string, category vfs.DiskWriteCategory) (vfs.File, error) {
	return wrapFile(f.FS.ReuseForWrite(oldName, newName, category))
}

func (f faultyFilesystem) Stat(name string) (vfs.FileInfo, error) {
	return addBufferedSize(f.FS.Stat(name))
}

func (f faultyFilesystem) GetDiskUsage(path string) (vfs.DiskUsage, error) {
	plan := getPlan()
	if plan.DiskCapacityBytes <= 0 {
		return f.FS.GetDiskUsage(path)
	}
	usedBytes := min(measureDirectory(plan), plan.DiskCapacityBytes)
	return vfs.DiskUsage{
		TotalBytes: uint64(plan.DiskCapacityBytes),
		UsedBytes:  uint64(usedBytes),
		AvailBytes: uint64(plan.DiskCapacityBytes - usedBytes),
	}, nil
}

type resizedFileInfo struct {
	vfs.FileInfo
	size int64
}

func (i resizedFileInfo) Size() int64 { return i.size }

func addBufferedSize(info vfs.FileInfo, err error) (vfs.FileInfo, error) {
	if err != nil {
		return nil, err
	}
	return resizedFileInfo{info, getBufferedSize(info)}, nil
}

// faultyFile does all I/O at explicit offsets, because a buffered write does not move the
// descriptor's own offset.
type faultyFile struct {
	vfs.File
	name   string
	id     fileID
	offset int64 // of the next Read or Write
}

func wrapFile(file vfs.File, err error) (vfs.File, error) {
	if err != nil {
		return nil, err
	}
	info, err := file.Stat()
	if err != nil {
		_ = file.Close()
		return nil, err
	}
	return &faultyFile{File: file, name: info.Name(), id: getFileID(info)}, nil
}

func (f *faultyFile) Stat() (vfs.FileInfo, error) { return addBufferedSize(f.File.Stat()) }

func (f *faultyFile) Read(data []byte) (int, error) {
	byteCount, err := f.ReadAt(data, f.offset)
	f.offset += int64(byteCount)
	if byteCount > 0 && err == io.EOF {
		err = nil
	}
	return byteCount, err
}

func (f *faultyFile) ReadAt(data []byte, offset int64) (int, error) {
	if buffer := lockWriteBuffer(f.id); buffer != nil {
		defer buffer.mutex.Unlock()
		return buffer.readAt(f.File, data, offset)
	}
	return f.File.ReadAt(data, offset)
}

func (f *faultyFile) Write(data []byte) (int, error) {
	byteCount, err := f.WriteAt(data, f.offset)
	f.offset += int64(byteCount)
	return byteCount, err
}

func (f *faultyFile) WriteAt(data []byte, offset int64) (int, error) {
	plan := getPlan()
	if plan.DiskCapacityBytes > 0 {
		info, err := f.Stat()
		if err != nil {
			return 0, err
		}
		if !reserveDiskSpace(plan, offset+int64(len(data))-info.Size()) {
			return 0, &fs.PathError{Op: "write", Path: info.Name(), Err: syscall.ENOSPC}
		}
	}
	if plan.BufferUnsyncedWrites {
		if err := bufferWrite(f, data, offset); err != nil {
			return 0, err
		}
		return len(data), nil
	}
	if err := flushWriteBuffer(f.id); err != nil {
		return 0, err
	}
	return f.File.WriteAt(data, offset)
}

func (f *faultyFile) Sync() error { return f.flushAndSync(f.File.Sync) }

func (f *faultyFile) SyncData() error { return f.flushAndSync(f.File.SyncData) }

// SyncTo does nothing, which its contract allows: only a full sync guarantees anything.
func (f *faultyFile) SyncTo(int64) (fullSync bool, err error) { return false, nil }

// flushAndSync waits before it flushes, so a process killed during a slow sync loses the data.
func (f *faultyFile) flushAndSync(sync func() error) error {
	time.Sleep(getPlan().SyncDelay)
	if failure := getPlan().SyncFailure; failure != nil && strings.HasSuffix(f.name, failure.NameSuffix) {
		sync = func() error { return &fs.PathError{Op: FailedSyncOp, Path: f.name, Err: failure.Errno} }
		if failure.DiscardsWrites {
			discardBufferedWrites(f.id)
		}
	}
	if err := flushWriteBuffer(f.id); err != nil {
		return err
	}
	return sync()
}
