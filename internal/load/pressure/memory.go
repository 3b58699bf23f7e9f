package pressure

import (
	"math"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"sync"

	"github.com/prometheus/procfs"
)

// memoryBytesPerCore covers one core's caches, heap segments, build worker and garbage, and leaves about as much to the catalog.
const memoryBytesPerCore = 256 << 20

// GetBudgetCoreCount returns the factor of the memory budgets that grow with the cores: GetCoreCount, or less under a low memory limit.
var GetBudgetCoreCount = sync.OnceValue(func() int { return computeBudgetCoreCount("/", GetCoreCount()) })

func computeBudgetCoreCount(root string, coreCount int) int {
	return int(max(1, min(readMemoryLimit(root)/memoryBytesPerCore, uint64(coreCount))))
}

// readMemoryLimit returns the least of the machine's memory and the limits of the process's cgroups.
func readMemoryLimit(root string) uint64 {
	limitBytes := uint64(math.MaxUint64)
	if filesystem, err := procfs.NewFS(filepath.Join(root, "proc")); err == nil {
		if memory, err := filesystem.Meminfo(); err == nil && memory.MemTotal != nil {
			limitBytes = *memory.MemTotal << 10
		}
	}
	// Above memory.high the kernel throttles the process.
	for _, path := range findCgroupFiles(root, "memory", "memory.max", "memory.high", "memory.limit_in_bytes") {
		// Only version 1 of cgroups has the last file. Without a limit, the others hold "max".
		content, _ := os.ReadFile(path)
		if byteCount, err := strconv.ParseUint(strings.TrimSpace(string(content)), 10, 64); err == nil {
			limitBytes = min(limitBytes, byteCount)
		}
	}
	return limitBytes
}
