package chaos

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/genswitch/genswitch/client"
	"github.com/genswitch/genswitch/internal/base/fault"
)

// electionDuration is enough for a majority to elect a leader and serve some requests.
const electionDuration = 3 * time.Second

// freeByteLevels fail writes with ENOSPC, refuse edits and pause builds, in this order.
var freeByteLevels = []int64{1, 64 << 10, 100 << 20, 400 << 20}

func slowDisks(j *injection) error {
	targets, delay := j.drawNodes(), drawLogUniform(j.random, 10*time.Millisecond, time.Second)
	j.logger.Info("slowing disks", "targets", getNames(targets), "sync_delay", delay)
	return j.runWithOverlay(editPlans(targets, func(plan *fault.Plan) { plan.SyncDelay += delay }), j.holdFault)
}

func fillDisks(j *injection) error {
	targets, freeBytes := j.drawNodes(), drawElement(j.random, freeByteLevels)
	capacities := map[process]int64{}
	for _, node := range targets {
		capacities[node] = freeBytes
		for _, file := range listFiles(node.DataDirectory, "") {
			capacities[node] += file.size
		}
	}
	j.logger.Info("filling disks", "targets", getNames(targets), "free_bytes", freeBytes)
	return j.runWithOverlay(func(plan clusterPlan) {
		for node, capacity := range capacities {
			plan[node].DiskCapacityBytes = capacity
		}
	}, j.holdFault)
}

func removeDisk(node process) error { return os.RemoveAll(node.DataDirectory) }

func (j *injection) replaceDisk(node process) error {
	return j.killProcesses(func() error { return j.applyToAll("emptying the disk", removeDisk, node) }, node)
}

func emptyDisk(j *injection) error { return j.replaceDisk(j.drawNode()) }

// copyDisk restarts node to copy its disk. restore puts the copy in place while node is down, and
// removes the mark in half of the draws. The caller holds the lock of node.
func (j *injection) copyDisk(node process) (restore func() error, err error) {
	copyPath := node.DataDirectory + ".copy"
	restore = func() error {
		isReboot := j.random.IntN(2) == 0
		j.logger.Info("restoring the old disk", "target", node.Name, "is_reboot", isReboot)
		err := errors.Join(removeDisk(node), os.Rename(copyPath, node.DataDirectory))
		if err == nil && isReboot {
			err = removeMark(node)
		}
		return err
	}
	return restore, j.runWhileKilled(func() error { return os.CopyFS(copyPath, os.DirFS(node.DataDirectory)) }, node)
}

func restoreOldDisk(j *injection) error {
	node := j.drawNode()
	defer j.lockProcesses(node)()
	restore, err := j.copyDisk(node)
	if err != nil {
		return err
	}
	return runInOrder(j.holdFault, func() error { return j.runWhileKilled(restore, node) })
}

// formMajorityWithOldDisk has two replicas acknowledge writes while the third is cut off. One of the
// two dies and the other returns with an older disk, so the survivors are a majority without them.
func formMajorityWithOldDisk(j *injection) error {
	replicas := j.shuffleProcesses(j.findReplicaNodes(drawElement(j.random, j.lastStatus.Load().Partitions)))
	if len(replicas) < 3 {
		return nil // The spare node holds one.
	}
	dead, restored, isolated := replicas[0], replicas[1], replicas[2]
	defer j.lockProcesses(dead, restored)()
	restore, err := j.copyDisk(restored)
	if err != nil {
		return err
	}
	j.duration = max(j.duration, electionDuration)
	return runInOrder(
		func() error {
			return j.isolateNodes(func() error {
				return runInOrder(j.holdFault, func() error { return j.applyToAll("killing", process.Kill, dead, restored) })
			}, isolated)
		},
		restore,
		func() error { return j.applyToAll("starting", process.Restart, restored) },
		j.holdFault,
		func() error { return j.applyToAll("starting", process.Restart, dead) })
}

type fileEntry struct {
	path string
	size int64
}

// listFiles returns the nonempty files under directory whose names end with suffix. It skips files
// that are removed meanwhile.
func listFiles(directory, suffix string) (files []fileEntry) {
	_ = filepath.WalkDir(directory, func(path string, entry fs.DirEntry, err error) error {
		if err == nil && entry.Type().IsRegular() && strings.HasSuffix(path, suffix) {
			if info, err := entry.Info(); err == nil && info.Size() > 0 {
				files = append(files, fileEntry{path, info.Size()})
			}
		}
		return nil
	})
	return files
}

// damageFile flips a bit, zeroes a block, or cuts off the end.
func (j *injection) damageFile(path string) error {
	const blockBytes = 4096
	content, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	offset := j.random.IntN(len(content))
	method := drawElement(j.random, []string{"flip", "flip", "zero", "truncate"})
	j.logger.Info("damaging a file", "path", path, "size", len(content), "method", method, "offset", offset)
	switch method {
	case "flip":
		content[offset] ^= 1 << j.random.IntN(8)
	case "zero":
		clear(content[offset:min(offset+blockBytes, len(content))])
	default:
		content = content[:offset]
	}
	return os.WriteFile(path, content, 0o600)
}

// corruptFiles restarts node, and meanwhile damages up to maxFileCount of the files under
// state/subdirectory whose names end with suffix.
func (j *injection) corruptFiles(node process, maxFileCount int, subdirectory, suffix string) error {
	return j.killProcesses(func() (err error) {
		files := listFiles(filepath.Join(node.DataDirectory, "state", subdirectory), suffix)
		for _, index := range j.random.Perm(len(files))[:min(len(files), 1+j.random.IntN(maxFileCount))] {
			err = errors.Join(err, j.damageFile(files[index].path))
		}
		return err
	}, node)
}

func corruptSegments(j *injection) error { return j.corruptFiles(j.drawNode(), 8, "replicas", ".seg") }

func corruptLog(j *injection) error { return j.corruptFiles(j.drawNode(), 1, "log", "") }

// corruptStore replaces the disk if the node has not found the damage by the end of the step.
// Otherwise it could lose its identity at any later time, in addition to another node.
func corruptStore(j *injection) error {
	node := j.drawNode()
	status, err := j.waitForHealthyStatus(j.ctx)
	if err != nil {
		return err
	}
	index := slices.IndexFunc(status.Nodes, func(other client.Node) bool { return other.Address == node.Address })
	if err := runInOrder(func() error { return j.corruptFiles(node, 3, "replicas/store", "") }, j.holdFault); err != nil {
		return err
	}
	current, err := j.waitForHealthyStatus(j.ctx)
	// index is negative if the node was between two identities.
	if err != nil || index >= 0 && !slices.ContainsFunc(current.Nodes, func(other client.Node) bool { return other.ID == status.Nodes[index].ID }) {
		return err
	}
	return j.replaceDisk(node)
}
