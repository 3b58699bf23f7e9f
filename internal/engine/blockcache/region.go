package blockcache

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"unsafe"

	"golang.org/x/sys/unix"
)

const hugePageSize = 2 << 20

// region is anonymous memory, of which only the written pages take space. It is not safe for concurrent use.
type region struct {
	mapping []byte
	// data starts at a huge page of mapping, if it can fill one.
	data []byte
	// hasSubpageBlocks is set for the caches of tests.
	hasSubpageBlocks bool
	// allowsHugePages is the current advice, and hadHugePages is whether it has ever been true.
	allowsHugePages, hadHugePages bool
}

func reserveRegion(size, blockSize int) (region, error) {
	alignment := os.Getpagesize()
	if size >= hugePageSize {
		alignment = hugePageSize
	}
	mapping, err := unix.Mmap(-1, 0, size+alignment, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE|unix.MAP_ANON|unix.MAP_NORESERVE)
	if errors.Is(err, unix.ENOMEM) {
		err = fmt.Errorf("%w: the process is at its limit of mappings or address space; check the sysctls vm.max_map_count and vm.overcommit_memory", err)
	}
	if err != nil {
		return region{}, err
	}
	// With transparent_hugepage=always, each loaded block would take a huge page. Adjacent small mappings merge, so they need this too.
	adviseHugePages(mapping, false)
	padding := int(-uintptr(unsafe.Pointer(&mapping[0])) % uintptr(alignment))
	r := region{mapping: mapping, data: mapping[padding:][:size:size], hasSubpageBlocks: blockSize < os.Getpagesize()}
	if r.hasSubpageBlocks {
		r.discardPages(r.data)
	}
	return r, nil
}

// setHugePages allows or forbids new huge pages. The kernel would fill the absent blocks of a region that allows them.
func (r *region) setHugePages(isAllowed bool) {
	if len(r.data) >= hugePageSize && r.allowsHugePages != isAllowed {
		r.allowsHugePages, r.hadHugePages = isAllowed, true
		adviseHugePages(r.data, isAllowed)
	}
}

// discardPages frees part, which is whole blocks of r.data.
func (r *region) discardPages(part []byte) {
	if r.hasSubpageBlocks {
		_, _ = rand.NewChaCha8([32]byte{byte(len(part))}).Read(part) // It never fails.
		return
	}
	if r.setHugePages(false); r.hadHugePages {
		splitHugePages(part)
	}
	freePages(part)
}

// revokeAccess frees the memory, and keeps other allocations from reusing its addresses.
func (r *region) revokeAccess() error {
	_, err := unix.MmapPtr(-1, 0, unsafe.Pointer(&r.mapping[0]), uintptr(len(r.mapping)), unix.PROT_NONE, unix.MAP_FIXED|unix.MAP_PRIVATE|unix.MAP_ANON)
	return os.NewSyscallError("mmap", err)
}

func (r *region) unmap() error { return os.NewSyscallError("munmap", unix.Munmap(r.mapping)) }
