package transfer

import (
	"errors"
	"fmt"
	"os"

	"golang.org/x/sys/unix"
)

// ErrStateInUse means that a running import has the same checkpoint or file of refused lines. No input has been read.
var ErrStateInUse = errors.New("another import is using it; pass --checkpoint and --refused with other paths")

// lockStatePath reserves path for one import. It locks another file, since that at path is replaced and removed.
func lockStatePath(path string) (unlock func(), err error) {
	for lockPath := path + ".lock"; ; {
		file, err := os.OpenFile(lockPath, os.O_RDONLY|os.O_CREATE, 0o644)
		// A short import needs no writable directory, and cannot remove another's files from one that is not.
		if isUnwritable := err != nil; isUnwritable {
			return func() {}, nil
		}
		// On a filesystem without locks, the import runs unprotected.
		if err := unix.Flock(int(file.Fd()), unix.LOCK_EX|unix.LOCK_NB); errors.Is(err, unix.EWOULDBLOCK) {
			return nil, errors.Join(fmt.Errorf("%s: %w", path, ErrStateInUse), file.Close())
		}
		locked, err := file.Stat()
		if err != nil {
			return nil, errors.Join(err, file.Close())
		}
		// The previous holder may have removed the file after it was opened here.
		if current, err := os.Stat(lockPath); err == nil && os.SameFile(locked, current) {
			// A lock file that remains is harmless.
			return func() { _, _ = os.Remove(lockPath), file.Close() }, nil
		}
		_ = file.Close()
	}
}
