package chaos

import (
	"os"
	"syscall"
	"time"

	"github.com/genswitch/genswitch/internal/base/ctxtime"
	"github.com/genswitch/genswitch/internal/base/fault"
)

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

// failSyncs makes the syncs of one kind of file, or of all, fail on one node while large writes force flushes. The node may exit.
func failSyncs(j *injection) error {
	node := j.drawNode()
	failure := fault.SyncFailure{
		NameSuffix:     drawElement(j.random, []string{"", ".wal", ".wal", ".sst", ".text"}),
		Errno:          drawElement(j.random, []syscall.Errno{syscall.EIO, syscall.ENOSPC, syscall.EDQUOT}),
		DiscardsWrites: j.random.IntN(3) > 0,
	}
	defer j.lockProcesses(node)()
	j.logger.Info("failing syncs", "target", node.Name, "failure", failure)
	j.markNodeDamaged(node)
	node.AllowFailedExit(true)
	defer node.AllowFailedExit(false)
	failing := editPlans([]process{node}, func(plan *fault.Plan) { plan.SyncFailure, plan.BufferUnsyncedWrites = &failure, true })
	if err := j.runWithOverlay(failing, j.writeFiller); err != nil {
		return err
	}
	// A node that has not exited goes on with what it believes to be durable, until the restart reads the disk.
	ctxtime.TrySleep(j.ctx, j.duration/2)
	return j.applyToAll("killing and starting", process.Restart, node)
}
