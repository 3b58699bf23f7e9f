package bench

import (
	"errors"
	"fmt"
	"time"

	"github.com/prometheus/procfs"
)

// ticksPerSecond is USER_HZ, the unit of CPU time in procfs on every Linux architecture that Go supports.
const ticksPerSecond = 100

func convertTicks(ticks uint) time.Duration {
	return time.Duration(ticks) * time.Second / ticksPerSecond
}

func readProcessStatus(pid int) (procfs.ProcStat, error) {
	process, err := procfs.NewProc(pid)
	if err != nil {
		return procfs.ProcStat{}, fmt.Errorf("read the status of process %d: %w", pid, err)
	}
	return process.Stat()
}

// readRunQueueTime returns the time for which the present threads of pid have waited for a core.
func readRunQueueTime(pid int) (total time.Duration) {
	threads, _ := procfs.AllThreads(pid) // A process that has exited has none.
	for _, thread := range threads {
		if statistics, err := thread.Schedstat(); err == nil {
			total += time.Duration(statistics.WaitingNanoseconds)
		}
	}
	return total
}

// processTable maps a process ID to the IDs of its children.
type processTable map[int][]int

func readProcessTable() (processTable, error) {
	processes, err := procfs.AllProcs()
	table := processTable{}
	for _, process := range processes {
		// PPID 0 is skipped, since a process that is not running has the ID 0.
		if status, err := process.Stat(); err == nil && status.PPID != 0 {
			table[status.PPID] = append(table[status.PPID], process.PID)
		}
	}
	return table, err
}

// listTree returns pid and its descendants.
func (t processTable) listTree(pid int) []int {
	tree := []int{pid}
	for i := 0; i < len(tree); i++ {
		tree = append(tree, t[tree[i]]...)
	}
	return tree
}

// measureMemory sums the current memory of pid and its descendants, skipping those that have exited.
func (t processTable) measureMemory(pid int) (usage MemoryUsage) {
	for _, member := range t.listTree(pid) {
		if process, err := procfs.NewProc(member); err == nil {
			if status, err := process.NewStatus(); err == nil {
				usage.ResidentBytes += status.VmRSS
				usage.AnonymousBytes += status.RssAnon
			}
		}
	}
	return usage
}

func getReapedTicks(status procfs.ProcStat) uint { return uint(status.CUTime + status.CSTime) }

// readTreeCPUTime returns the CPU time of pid and of its running and reaped descendants. Reaping
// moves a child's time to its parent, so it reads again if pid reaped one meanwhile.
func (t processTable) readTreeCPUTime(pid int) (time.Duration, error) {
	for {
		before, err := readProcessStatus(pid)
		if err != nil {
			return 0, err
		}
		var ticks uint
		for _, member := range t.listTree(pid) {
			if status, err := readProcessStatus(member); err == nil {
				ticks += status.UTime + status.STime + getReapedTicks(status)
			}
		}
		if after, err := readProcessStatus(pid); err != nil || getReapedTicks(after) == getReapedTicks(before) {
			return convertTicks(ticks), err
		}
	}
}

// readTreeIO returns the transfers of pid and its descendants. One of those that has exited counts toward its parent.
func (t processTable) readTreeIO(pid int) (total procfs.ProcIO, err error) {
	for _, member := range t.listTree(pid) {
		var usage procfs.ProcIO
		process, err := procfs.NewProc(member)
		if err == nil {
			usage, err = process.IO()
		}
		if err != nil && member == pid {
			return total, err
		}
		total.SyscR, total.SyscW = total.SyscR+usage.SyscR, total.SyscW+usage.SyscW
		total.ReadBytes, total.WriteBytes = total.ReadBytes+usage.ReadBytes, total.WriteBytes+usage.WriteBytes
	}
	return total, nil
}

// readDescendantReadBytes returns what the descendants of a process have read from disks, including those that have exited.
func (t processTable) readDescendantReadBytes(pid int) (int64, error) {
	threads, threadsErr := procfs.AllThreads(pid)
	tree, err := t.readTreeIO(pid)
	byteCount := int64(tree.ReadBytes)
	for _, thread := range threads {
		transfers, _ := thread.IO() // The reads of a thread that has exited count as a descendant's.
		byteCount -= int64(transfers.ReadBytes)
	}
	return byteCount, errors.Join(threadsErr, err)
}
