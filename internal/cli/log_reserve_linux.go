package cli

import (
	"os"

	"golang.org/x/sys/unix"
)

// allocateAfterEnd allocates disk space for the next byteCount bytes of file, without changing its size.
func allocateAfterEnd(file *os.File, byteCount int) error {
	info, err := file.Stat()
	if err != nil {
		return err
	}
	return unix.Fallocate(int(file.Fd()), unix.FALLOC_FL_KEEP_SIZE, info.Size(), int64(byteCount))
}
