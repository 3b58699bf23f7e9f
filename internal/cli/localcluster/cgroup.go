package localcluster

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"

	"github.com/genswitch/genswitch/internal/base/ctxtime"
)

const (
	cgroupRoot = "/sys/fs/cgroup"
	// cgroupRemovalTimeout allows the workers of a killed node to exit.
	cgroupRemovalTimeout = 30 * time.Second
	// unlimitedReadsPerSecond stands for no limit, because the kernel counts a cgroup's reads only once it has one.
	unlimitedReadsPerSecond = 10_000_000
)

// NodeLimits apply to each node together with its workers. A zero field is no limit.
type NodeLimits struct {
	// MemoryMiB includes the page cache.
	MemoryMiB              int `json:"memory_mib,omitempty"`
	ReadsPerSecond         int `json:"reads_per_second,omitempty"`
	ReadMegabytesPerSecond int `json:"read_mb_per_second,omitempty"`
}

// Cgroup is the pair of cgroups, of version 1, in which one node runs. They are children of the calling process's, whose limits
// therefore still hold.
type Cgroup struct{ memoryDirectory, diskDirectory string }

// CgroupCounters are totals since the creation of a Cgroup.
type CgroupCounters struct{ ReadCount, ReadBytes, OutOfMemoryKillCount int64 }

// limitNode creates node.Cgroup, which the cluster removes when it stops.
func (c *Cluster) limitNode(node *Process) error {
	device, err := findDisk(node.DataDirectory)
	if err != nil {
		return err
	}
	limits, name := c.config.NodeLimits, filepath.Base(getMarkRoot(c.Directory))+"-"+node.Name
	memorySettings, diskSettings := map[string]string{}, map[string]string{
		"blkio.throttle.read_iops_device": fmt.Sprint(device, " ", unlimitedReadsPerSecond),
		"blkio.throttle.read_bps_device":  fmt.Sprint(device, " ", int64(limits.ReadMegabytesPerSecond)*1e6),
	}
	if limits.ReadsPerSecond > 0 {
		diskSettings["blkio.throttle.read_iops_device"] = fmt.Sprint(device, " ", limits.ReadsPerSecond)
	}
	if limits.MemoryMiB > 0 {
		memorySettings["memory.limit_in_bytes"], memorySettings["memory.swappiness"] = fmt.Sprint(limits.MemoryMiB, "M"), "0"
	}
	node.Cgroup = new(Cgroup)
	if node.Cgroup.memoryDirectory, err = c.createCgroup("memory", name, memorySettings); err == nil {
		node.Cgroup.diskDirectory, err = c.createCgroup("blkio", name, diskSettings)
	}
	if err != nil {
		return fmt.Errorf("limits for a node need root, and the controllers memory and blkio of cgroups version 1 under %s: %w", cgroupRoot, err)
	}
	return nil
}

// findDisk creates directory, and returns MAJOR:MINOR of the whole disk that holds it.
func findDisk(directory string) (string, error) {
	var status unix.Stat_t
	if err := errors.Join(os.MkdirAll(directory, 0o700), unix.Stat(directory, &status)); err != nil {
		return "", err
	}
	number := uint64(status.Dev) //nolint:unconvert // Its type depends on the system.
	path := fmt.Sprintf("/sys/dev/block/%d:%d/", unix.Major(number), unix.Minor(number))
	if _, err := os.Stat(path + "partition"); err == nil {
		path += "../"
	}
	device, err := os.ReadFile(path + "dev")
	if err != nil {
		return "", fmt.Errorf("limits for a node need its directory %s on a Linux block device: %w", directory, err)
	}
	return strings.TrimSpace(string(device)), nil
}

func (c *Cluster) createCgroup(controller, name string, settings map[string]string) (string, error) {
	self, err := procfs.Self()
	if err != nil {
		return "", err
	}
	parents, err := self.Cgroups()
	if err != nil {
		return "", err
	}
	index := slices.IndexFunc(parents, func(parent procfs.Cgroup) bool { return slices.Contains(parent.Controllers, controller) })
	if index < 0 {
		return "", fmt.Errorf("/proc/self/cgroup lacks the controller %s", controller)
	}
	directory := filepath.Join(cgroupRoot, controller, parents[index].Path, name)
	if err := os.Mkdir(directory, 0o755); err != nil {
		return "", err
	}
	c.releaseFunctions = append(c.releaseFunctions, func() error {
		ctx, cancel := context.WithTimeout(context.Background(), cgroupRemovalTimeout)
		defer cancel()
		return ctxtime.RetryUntilSuccess(ctx, probeInterval, func() error { return os.Remove(directory) })
	})
	for fileName, value := range settings {
		err = errors.Join(err, os.WriteFile(filepath.Join(directory, fileName), []byte(value), 0))
	}
	return directory, err
}

// wrapCommand returns a command that enters g before it executes argv, since a node reads its limit at its start. g may be nil.
func (g *Cgroup) wrapCommand(argv []string) []string {
	if g == nil {
		return argv
	}
	const script = `echo $$ >"$1/cgroup.procs" && echo $$ >"$2/cgroup.procs" && shift 2 && exec "$@"`
	return append([]string{"/bin/sh", "-c", script, "sh", g.memoryDirectory, g.diskDirectory}, argv...)
}

// ReadCounters returns what the kernel has counted for the node and its workers, across restarts.
func (g *Cgroup) ReadCounters() (CgroupCounters, error) {
	readCount, countErr := sumCounter(filepath.Join(g.diskDirectory, "blkio.throttle.io_serviced"), "Read")
	readBytes, bytesErr := sumCounter(filepath.Join(g.diskDirectory, "blkio.throttle.io_service_bytes"), "Read")
	killCount, killErr := sumCounter(filepath.Join(g.memoryDirectory, "memory.oom_control"), "oom_kill")
	return CgroupCounters{readCount, readBytes, killCount}, errors.Join(countErr, bytesErr, killErr)
}

// sumCounter adds the numbers that follow the word name in a file.
func sumCounter(path, name string) (sum int64, err error) {
	content, err := os.ReadFile(path)
	words := strings.Fields(string(content))
	for i := 1; i < len(words) && err == nil; i++ {
		if words[i-1] == name {
			var value int64
			value, err = strconv.ParseInt(words[i], 10, 64)
			sum += value
		}
	}
	return sum, err
}
