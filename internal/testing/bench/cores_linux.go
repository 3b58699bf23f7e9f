package bench

import (
	"errors"
	"fmt"
	"runtime"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"
)

// listUsableCPUs returns the logical CPUs that this process may run on. It returns at most
// GOMAXPROCS of them, which reflects a container's CPU quota.
func listUsableCPUs() ([]int, error) {
	var set unix.CPUSet
	if err := unix.SchedGetaffinity(0, &set); err != nil {
		return nil, fmt.Errorf("read CPU affinity: %w", err)
	}
	var cpus []int
	for cpu, count := 0, min(set.Count(), runtime.GOMAXPROCS(0)); len(cpus) < count; cpu++ {
		if set.IsSet(cpu) {
			cpus = append(cpus, cpu)
		}
	}
	return cpus, nil
}

// pinCurrentProcess restricts every thread to cpus. A new thread inherits the affinity of its
// creator, so it lists the threads again until it finds no new one.
func pinCurrentProcess(cpus []int) error {
	var set unix.CPUSet
	for _, cpu := range cpus {
		set.Set(cpu)
	}
	runtime.GOMAXPROCS(len(cpus))
	pinnedThreads := map[int]bool{}
	for previousCount := -1; previousCount != len(pinnedThreads); {
		previousCount = len(pinnedThreads)
		threads, err := procfs.AllThreads(unix.Getpid())
		if err != nil {
			return fmt.Errorf("list threads: %w", err)
		}
		for _, thread := range threads {
			if err := unix.SchedSetaffinity(thread.PID, &set); err != nil && !errors.Is(err, unix.ESRCH) {
				return fmt.Errorf("set the CPU affinity of thread %d to %v: %w", thread.PID, cpus, err)
			}
			pinnedThreads[thread.PID] = true
		}
	}
	return nil
}
