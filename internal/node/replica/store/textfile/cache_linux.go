package textfile

import (
	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"
)

func evictPages(handle vfs.File) error {
	return unix.Fadvise(int(handle.Fd()), 0, 0, unix.FADV_DONTNEED)
}
