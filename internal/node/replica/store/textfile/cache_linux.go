package textfile

import (
	"errors"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"
)

// IsCached returns false if a read of the record at location would wait for the disk. It probes only the first and the last byte.
func (s *Set) IsCached(location Location) bool {
	f, err := s.getFile(location.File)
	return err != nil || !errors.Is(f.useHandle(func(handle vfs.File) (err error) {
		var probe [1]byte
		for _, offset := range [...]uint32{0, max(location.Length, 1) - 1} {
			if descriptor := handle.Fd(); err == nil && descriptor != vfs.InvalidFd {
				_, err = unix.Preadv2(int(descriptor), [][]byte{probe[:]}, int64(location.Offset)+int64(offset), unix.RWF_NOWAIT)
			}
		}
		return err
	}), unix.EAGAIN)
}
