package chaos

import (
	"context"
	"errors"
	"os"
	"slices"
	"time"

	"github.com/genswitch/genswitch/internal/base/ctxtime"
)

const (
	// electionDuration is enough for a majority to elect a leader and serve some requests.
	electionDuration = 3 * time.Second
	copySuffix       = ".copy"
)

// diskCopier copies the disk of node, whose lock the caller holds. restore puts the copy in place while node is down.
type diskCopier func(node process) (restore func() error, err error)

func copyDataDirectory(node process, destination string) error {
	return os.CopyFS(destination, os.DirFS(node.DataDirectory))
}

func restoreDirectory(path string) error {
	return errors.Join(os.RemoveAll(path), os.Rename(path+copySuffix, path))
}

// copyDisk is a diskCopier whose restore removes the mark in half of the draws.
func (j *injection) copyDisk(node process) (restore func() error, err error) {
	restore = func() error {
		isReboot := j.random.IntN(2) == 0
		j.logger.Info("restoring the old disk", "target", node.Name, "is_reboot", isReboot)
		err := restoreDirectory(node.DataDirectory)
		if err == nil && isReboot {
			err = removeMark(node)
		}
		return err
	}
	return restore, j.runWhileKilled(func() error { return copyDataDirectory(node, node.DataDirectory+copySuffix) }, node)
}

// migrateDisk is a diskCopier that moves node to another host: one with a copy of the data and no mark. restore moves it
// back to the first host, whose old data and old mark agree.
func (j *injection) migrateDisk(node process) (restore func() error, err error) {
	restore = func() error {
		j.logger.Info("restoring the old disk and the old mark", "target", node.Name)
		return errors.Join(restoreDirectory(node.DataDirectory), restoreDirectory(node.MarkDirectory))
	}
	migrate := func() error {
		return errors.Join(copyDataDirectory(node, node.DataDirectory+copySuffix),
			os.MkdirAll(node.MarkDirectory, 0o700), os.Rename(node.MarkDirectory, node.MarkDirectory+copySuffix))
	}
	if err := j.runWhileKilled(migrate, node); err != nil {
		return nil, err
	}
	return restore, j.waitUntilHealthy(j.ctx)
}

// copyDiskAfterShutdown is a diskCopier for a planned reboot, so the copy looks like a disk that needs no proof from every voter.
// restore is another reboot.
func (j *injection) copyDiskAfterShutdown(node process) (restore func() error, err error) {
	restore = func() error {
		j.logger.Info("restoring the disk of an earlier shutdown", "target", node.Name)
		return errors.Join(restoreDirectory(node.DataDirectory), removeMark(node))
	}
	return restore, runInOrder(
		func() error { return j.applyToAll("terminating", process.Terminate, node) },
		func() error {
			return errors.Join(copyDataDirectory(node, node.DataDirectory+copySuffix), removeMark(node))
		},
		func() error { return j.applyToAll("starting", process.Restart, node) },
		func() error { return j.waitUntilHealthy(j.ctx) })
}

func formMajorityWithEarlierShutdown(j *injection) error {
	return j.formMajorityWithCopy(j.copyDiskAfterShutdown)
}

func restoreOldDisk(j *injection) error             { return j.restoreCopy(j.copyDisk) }
func migrateNodeAndBack(j *injection) error         { return j.restoreCopy(j.migrateDisk) }
func formMajorityWithOldDisk(j *injection) error    { return j.formMajorityWithCopy(j.copyDisk) }
func formMajorityWithFormerHost(j *injection) error { return j.formMajorityWithCopy(j.migrateDisk) }

func (j *injection) restoreCopy(copyDisk diskCopier) error {
	node := j.drawNode()
	defer j.lockProcesses(node)()
	restore, err := copyDisk(node)
	if err != nil {
		return err
	}
	return runInOrder(j.holdFault, func() error { return j.runWhileKilled(restore, node) })
}

// drawReplicaNodes returns the nodes of one partition in random order. The spare node is never among them.
func (j *injection) drawReplicaNodes() []process {
	return j.shuffleProcesses(j.findReplicaNodes(drawElement(j.random, j.lastStatus.Load().Partitions)))
}

// writeWithout lets the traffic write while isolated is cut off, and then kills the nodes that acknowledged it.
func (j *injection) writeWithout(isolated process, acknowledging ...process) error {
	j.duration = max(j.duration, electionDuration)
	return j.isolateNodes(func() error {
		return runInOrder(j.holdFault, func() error { return j.applyToAll("killing", process.Kill, acknowledging...) })
	}, isolated)
}

// formMajorityWithCopy has two replicas acknowledge writes while the third is cut off. One of the
// two dies and the other returns with an older disk, so the reachable nodes are a majority without them.
func (j *injection) formMajorityWithCopy(copyDisk diskCopier) error {
	replicas := j.drawReplicaNodes()
	if len(replicas) < 3 {
		return nil // The spare node holds one.
	}
	dead, restored, isolated := replicas[0], replicas[1], replicas[2]
	defer j.lockProcesses(dead, restored)()
	restore, err := copyDisk(restored)
	if err != nil {
		return err
	}
	return runInOrder(
		func() error { return j.writeWithout(isolated, dead, restored) },
		restore,
		func() error { return j.applyToAll("starting", process.Restart, restored) },
		j.holdFault,
		func() error { return j.applyToAll("starting", process.Restart, dead) })
}

// resumeClonedNode pauses a node, starts a copy of its disk at the spare node's address, and later resumes the original.
// In half of the draws both then run. In the others, the original's only peer is a replica that has missed the clone's writes.
func resumeClonedNode(j *injection) error {
	return j.cloneNode(j.random.IntN(2) == 0)
}

func (j *injection) cloneNode(formsMajority bool) error {
	replicas := j.drawReplicaNodes()
	if len(replicas) < 3 {
		return nil // The spare node holds one.
	}
	dead, original, isolated, clone := replicas[0], replicas[1], replicas[2], j.cluster.SpareNodes[0]
	defer j.lockProcesses(dead, original, clone)()
	resume := func() error { return j.applyToAll("resuming", process.Resume, original) }
	actions := []func() error{
		func() error { return j.applyToAll("pausing", process.Pause, original) },
		func() error { return j.copyPausedDisk(original, clone) },
		func() error { return j.joinNode(clone) },
		func() error { return j.waitUntilHealthy(j.ctx) },
	}
	if formsMajority {
		actions = append(actions, func() error { return j.writeWithout(isolated, dead, clone) }, resume, j.holdFault,
			func() error { return j.applyToAll("starting", process.Restart, dead) })
	} else {
		actions = append(actions, resume)
	}
	return runInOrder(append(actions, j.holdFault,
		func() error { return j.applyToAll("killing", process.Kill, clone) },
		func() error { return j.joinNode(original) },
		// The clone is still a member if the original has rejoined under a new identity.
		func() error { return j.retireNode(clone) })...)
}

// copyPausedDisk gives clone the disk of original and no mark. It repeats the copy if a file changed meanwhile:
// SIGSTOP does not reach the node's worker processes.
func (j *injection) copyPausedDisk(original, clone process) error {
	if j.isNodeDamaged(original.LogPath) {
		j.markNodeDamaged(clone)
	}
	return waitUntil(j.ctx, "the disk of "+original.Name+" is copied", func(ctx context.Context) error {
		files := listFiles(original.DataDirectory, "")
		ctxtime.TrySleep(ctx, pollInterval)
		err := errors.Join(removeDisk(clone), removeMark(clone), copyDataDirectory(original, clone.DataDirectory))
		if err == nil && !slices.Equal(files, listFiles(original.DataDirectory, "")) {
			err = errors.New("the files changed during the copy")
		}
		return err
	})
}
