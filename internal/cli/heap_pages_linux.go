package cli

import (
	"context"
	"reflect"
	"runtime/debug"
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"

	"github.com/genswitch/genswitch/internal/base/ctxtime"
	"github.com/genswitch/genswitch/internal/load/pressure"
)

const (
	// Huge pages keep memory that the runtime has released, so a small heap, or one under a low limit, gets none.
	minHugeHeapBytes      = 64 << 20
	minHugeHeapLimitBytes = 4 << 30
	// reserveHugeHeap covers at most 1/hugeHeapDivisor of the memory limit.
	hugeHeapDivisor = 4
	// Reading the mappings takes milliseconds on a node with many segment files.
	hugeHeapInterval = 10 * time.Second
)

// reserveHugeHeap makes the next byteCount bytes of the heap get huge pages when they are first touched. Until then they take only address space.
func reserveHugeHeap(byteCount int64) {
	if limit := pressure.GetMemoryLimit(); limit >= minHugeHeapLimitBytes {
		pressure.AdviseHugeHeap(min(byteCount, limit/hugeHeapDivisor))
		debug.FreeOSMemory()
	}
}

// keepHeapInHugePages advises huge pages for each new part of the heap, until ctx ends. The runtime leaves that to the
// system's setting, which usually requires advice. journal/memory-budget.md has the gain.
func keepHeapInHugePages(ctx context.Context) {
	var advisedEnd uintptr
	for pressure.GetMemoryLimit() >= minHugeHeapLimitBytes && ctxtime.TrySleep(ctx, hugeHeapInterval) {
		start, end := findHeapRange()
		if end-start < minHugeHeapBytes || end <= advisedEnd {
			continue
		}
		start, advisedEnd = max(start, advisedEnd), end
		// A refusal leaves the small pages. MADV_COLLAPSE would copy them at once, while requests wait.
		_, _, _ = unix.Syscall(unix.SYS_MADVISE, start, end-start, unix.MADV_HUGEPAGE)
	}
}

// findHeapRange returns the adjacent writable mappings around an object of the heap, or an empty range.
func findHeapRange() (start, end uintptr) {
	process, err := procfs.Self()
	if err != nil {
		return 0, 0
	}
	mappings, _ := process.ProcMaps()
	heapAddress := reflect.ValueOf(mappings).Pointer()
	for _, mapping := range mappings {
		switch {
		case !mapping.Perms.Write:
		case mapping.StartAddr == end:
			end = mapping.EndAddr
		case mapping.StartAddr <= heapAddress:
			start, end = mapping.StartAddr, mapping.EndAddr
		}
	}
	return start, end
}

// collapseExecutablePages maps the program's code and constants with huge pages, which all its processes share. A kernel or a
// filesystem without those for files refuses. journal/huge-code-pages.md has the gain.
func collapseExecutablePages() {
	process, err := procfs.Self()
	if err != nil {
		return
	}
	path, _ := process.Executable()
	mappings, _ := process.ProcMaps()
	for _, mapping := range mappings {
		if mapping.Pathname == path && !mapping.Perms.Write {
			_, _, _ = unix.Syscall(unix.SYS_MADVISE, mapping.StartAddr, mapping.EndAddr-mapping.StartAddr, unix.MADV_COLLAPSE)
		}
	}
}
