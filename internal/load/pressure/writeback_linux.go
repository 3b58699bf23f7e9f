package pressure

import (
	"errors"
	"os"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"
)

// writeBackRange returns once the disk has accepted the dirty pages of a range. That does not make them durable.
func writeBackRange(file vfs.File, offset, byteCount int64) error {
	if file.Fd() == vfs.InvalidFd {
		return nil
	}
	return convertWritebackError(unix.SyncFileRange(int(file.Fd()), offset, byteCount, unix.SYNC_FILE_RANGE_WRITE_AND_WAIT))
}

// convertWritebackError returns nil if the system lacks the call, which only paces writes.
func convertWritebackError(err error) error {
	if errors.Is(err, errors.ErrUnsupported) {
		return nil
	}
	return os.NewSyscallError("sync_file_range", err)
}
