package pacer

import (
	"bytes"
	"os"
	"path/filepath"
	"strconv"
	"strings"
)

const cgroupRoot = "/sys/fs/cgroup"

// quotaCounters is zero unless a CPU quota is enforced.
type quotaCounters struct{ periodCount, throttleCount uint64 }

// readQuotaCounters sums over the process's CPU cgroup and its ancestors, any of which can hold the quota.
func readQuotaCounters() (total quotaCounters) {
	memberships, _ := os.ReadFile("/proc/self/cgroup")
	for line := range strings.Lines(string(memberships)) {
		// A line is "ID:controllers:path". Version 2 has no controllers and is mounted at the root.
		fields := strings.SplitN(strings.TrimSpace(line), ":", 3)
		if len(fields) < 3 || fields[1] != "" && !strings.Contains(","+fields[1]+",", ",cpu,") {
			continue
		}
		for group := filepath.Join("/", fields[2]); ; group = filepath.Dir(group) {
			statistics, _ := os.ReadFile(filepath.Join(cgroupRoot, fields[1], group, "cpu.stat"))
			total.periodCount += parseCounter(statistics, "nr_periods ")
			total.throttleCount += parseCounter(statistics, "nr_throttled ")
			if group == "/" {
				break
			}
		}
	}
	return total
}

// parseCounter returns 0 if statistics has no such counter.
func parseCounter(statistics []byte, prefix string) uint64 {
	_, rest, _ := bytes.Cut(statistics, []byte(prefix))
	value, _, _ := bytes.Cut(rest, []byte("\n"))
	count, _ := strconv.ParseUint(string(value), 10, 64)
	return count
}
