package pacer

import (
	"bytes"
	"os"
	"path/filepath"
	"strconv"
	"strings"
)

const cgroupRoot = "/sys/fs/cgroup"

// newThrottleCounter returns a function that sums nr_throttled over the process's CPU cgroup and its
// ancestors, any of which can hold the quota. Without cgroups, it returns 0.
func newThrottleCounter() func() uint64 {
	memberships, _ := os.ReadFile("/proc/self/cgroup")
	var paths []string
	for line := range strings.Lines(string(memberships)) {
		// A line is "ID:controllers:path". Version 2 has no controllers and is mounted at the root.
		fields := strings.SplitN(strings.TrimSpace(line), ":", 3)
		if len(fields) < 3 || fields[1] != "" && !strings.Contains(","+fields[1]+",", ",cpu,") {
			continue
		}
		for group := filepath.Join("/", fields[2]); ; group = filepath.Dir(group) {
			path := filepath.Join(cgroupRoot, fields[1], group, "cpu.stat")
			if _, err := os.Stat(path); err == nil {
				paths = append(paths, path)
			}
			if group == "/" {
				break
			}
		}
	}
	return func() (total uint64) {
		for _, path := range paths {
			statistics, _ := os.ReadFile(path)
			_, rest, _ := bytes.Cut(statistics, []byte("nr_throttled "))
			value, _, _ := bytes.Cut(rest, []byte("\n"))
			count, _ := strconv.ParseUint(string(value), 10, 64)
			total += count
		}
		return total
	}
}
