package blockcache

import (
	"os"

	"golang.org/x/sys/unix"
)

// No answer depends on advice, and older kernels refuse some of it, so its errors are ignored.

// maxReadaheadBytes is the usual readahead window, to which Linux cuts a larger request.
const maxReadaheadBytes = 128 << 10

func adviseFile(file *os.File, offset, size, advice int) {
	if connection, err := file.SyscallConn(); err == nil {
		_ = connection.Control(func(descriptor uintptr) { _ = unix.Fadvise(int(descriptor), int64(offset), int64(size), advice) })
	}
}

func disableReadahead(file *os.File) { adviseFile(file, 0, 0, unix.FADV_RANDOM) }

func dropPageCache(file *os.File, offset, size int) {
	adviseFile(file, offset, size, unix.FADV_DONTNEED)
}

func startReadahead(file *os.File, offset, size int) {
	for end := offset + size; offset < end; offset += maxReadaheadBytes {
		adviseFile(file, offset, min(maxReadaheadBytes, end-offset), unix.FADV_WILLNEED)
	}
}

func adviseHugePages(pages []byte, isAllowed bool) {
	advice := unix.MADV_NOHUGEPAGE
	if isAllowed {
		advice = unix.MADV_HUGEPAGE
	}
	_ = unix.Madvise(pages, advice)
}

func populatePages(pages []byte) { _ = unix.Madvise(pages, unix.MADV_POPULATE_WRITE) }

// splitHugePages splits the huge pages that pages covers in part. A freed part would otherwise stay charged to the cgroup.
func splitHugePages(pages []byte) { _ = unix.Madvise(pages, unix.MADV_COLD) }

func freePages(pages []byte) { _ = unix.Madvise(pages, unix.MADV_DONTNEED) }

// markPagesReclaimable makes pages count as available memory. The kernel discards them when it needs memory.
func markPagesReclaimable(pages []byte) error { return unix.Madvise(pages, unix.MADV_FREE) }
