package pressure

import (
	"math"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"sync"
)

// memoryBytesPerCore covers one core's caches, heap segments, build worker and garbage, and leaves about as much to the catalog.
const memoryBytesPerCore = 256 << 20

// memoryDomain is the machine, or a cgroup of the process that has a lower limit.
type memoryDomain struct {
	limitBytes int64
	// readAvailableBytes returns what is free or in the page cache. Both functions are nil on a system without /proc.
	readAvailableBytes, readFreeBytes func() int64
}

var getMemoryDomains = sync.OnceValue(func() []memoryDomain { return findMemoryDomains("/") })

// GetMemoryLimit returns the least of the machine's memory and the limits of the process's cgroups, as they were at its first call.
func GetMemoryLimit() int64 { return getLowestLimit(getMemoryDomains()) }

// ReadUnusedBytes returns the memory that the process can take without evicting any of the page cache. It may be negative.
func ReadUnusedBytes() int64 { return readUnusedBytes(getMemoryDomains()) }

func readUnusedBytes(domains []memoryDomain) int64 {
	unusedBytes := int64(math.MaxInt64)
	for _, domain := range domains {
		if domain.readFreeBytes == nil {
			return 0
		}
		unusedBytes = min(unusedBytes, domain.readFreeBytes()-max(domain.limitBytes/reserveDivisor, minReserveBytes))
	}
	return unusedBytes
}

// GetBudgetCoreCount returns the factor of the memory budgets that grow with the cores: GetCoreCount, or less under a low memory limit.
func GetBudgetCoreCount() int { return computeBudgetCoreCount(GetMemoryLimit(), GetCoreCount()) }

func computeBudgetCoreCount(limitBytes int64, coreCount int) int {
	return int(max(1, min(limitBytes/memoryBytesPerCore, int64(coreCount))))
}

func getLowestLimit(domains []memoryDomain) int64 {
	limitBytes := int64(math.MaxInt64)
	for _, domain := range domains {
		limitBytes = min(limitBytes, domain.limitBytes)
	}
	return limitBytes
}

func findMemoryDomains(root string) []memoryDomain {
	machine := findMachineMemory(root)
	domains := []memoryDomain{machine}
	// Above memory.high the kernel throttles the process. Only version 1 of cgroups has the last file.
	for _, path := range findCgroupFiles(root, "memory", "memory.max", "memory.high", "memory.limit_in_bytes") {
		// Without a limit, the file holds "max" or a huge number.
		limitBytes := readCounters(path, "")
		if limitBytes == 0 || limitBytes >= machine.limitBytes {
			continue
		}
		directory, usageName, prefix := filepath.Dir(path), "memory.current", ""
		if filepath.Base(path) == "memory.limit_in_bytes" {
			usageName, prefix = "memory.usage_in_bytes", "total_"
		}
		domains = append(domains, memoryDomain{limitBytes, func() int64 {
			cachedBytes := readCounters(filepath.Join(directory, "memory.stat"), prefix+"active_file ", prefix+"inactive_file ")
			return limitBytes - max(readCounters(filepath.Join(directory, usageName), "")-cachedBytes, 0)
		}, func() int64 { return limitBytes - readCounters(filepath.Join(directory, usageName), "") }})
	}
	return domains
}

// readCounters returns the sum of the integers that follow labels at the start of a line of the file at path. A missing one counts as 0.
func readCounters(path string, labels ...string) (sum int64) {
	content, _ := os.ReadFile(path)
	for line := range strings.Lines(string(content)) {
		for _, label := range labels {
			if rest, found := strings.CutPrefix(line, label); found {
				digits, _, _ := strings.Cut(strings.TrimSpace(rest), " ")
				value, _ := strconv.ParseInt(digits, 10, 64)
				sum += value
			}
		}
	}
	return sum
}

func findMachineMemory(root string) memoryDomain {
	path := filepath.Join(root, "proc/meminfo")
	if totalKiB := readCounters(path, "MemTotal:"); totalKiB > 0 {
		return memoryDomain{
			totalKiB << 10, func() int64 { return readCounters(path, "MemAvailable:") << 10 }, func() int64 { return readCounters(path, "MemFree:") << 10 },
		}
	}
	return memoryDomain{limitBytes: math.MaxInt64}
}
