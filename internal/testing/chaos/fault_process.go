package chaos

import (
	"context"
	"encoding/base32"
	"encoding/base64"
	"encoding/binary"
	"os"
	"time"

	"github.com/genswitch/genswitch/client"
	"github.com/genswitch/genswitch/internal/base/ctxtime"
	"github.com/genswitch/genswitch/internal/base/fault"
)

const (
	// fillerOrg is outside the corpus, so the checker ignores it.
	fillerOrg = "chaos-filler"
	// fillerWriteCount writes of fillerBytes exceed what the log retains for a lagging follower.
	fillerWriteCount = 96
	fillerBytes      = 128 << 10
	fillerTimeout    = 5 * time.Second

	// idleDuration is long enough for a group to become quiescent.
	idleDuration = time.Second
)

// runWhileKilled sends SIGKILL to targets, calls during, and starts them again. The caller holds
// their locks.
func (j *injection) runWhileKilled(during func() error, targets ...process) error {
	return runInOrder(
		func() error { return j.applyToAll("killing", process.Kill, targets...) },
		during,
		func() error { return j.applyToAll("starting", process.Restart, targets...) })
}

func (j *injection) killProcesses(during func() error, targets ...process) error {
	defer j.lockProcesses(targets...)()
	return j.runWhileKilled(during, targets...)
}

func (j *injection) pauseProcesses(during func() error, targets ...process) error {
	defer j.lockProcesses(targets...)()
	return runInOrder(
		func() error { return j.applyToAll("pausing", process.Pause, targets...) },
		during,
		func() error { return j.applyToAll("resuming", process.Resume, targets...) })
}

// isolateNodes separates targets from all other nodes. Routers still reach them.
func (j *injection) isolateNodes(during func() error, targets ...process) error {
	j.logger.Info("isolating", "targets", getNames(targets))
	return j.runWithOverlay(blockTraffic(targets, j.cluster.Nodes), during)
}

// disableNodes kills, pauses or isolates targets.
func (j *injection) disableNodes(during func() error, targets ...process) error {
	methods := []func(func() error, ...process) error{j.killProcesses, j.pauseProcesses, j.isolateNodes}
	return drawElement(j.random, methods)(during, targets...)
}

func (j *injection) rebootNodes(targets ...process) error {
	return j.killProcesses(func() error {
		return runInOrder(func() error { return j.applyToAll("removing the mark", removeMark, targets...) }, j.holdFault)
	}, targets...)
}

func removeMark(node process) error { return os.RemoveAll(node.MarkDirectory) }

func killNode(j *injection) error       { return j.killProcesses(j.holdFault, j.drawNode()) }
func killAllNodes(j *injection) error   { return j.killProcesses(j.holdFault, j.cluster.Nodes...) }
func pauseNode(j *injection) error      { return j.pauseProcesses(j.holdFault, j.drawNode()) }
func rebootNode(j *injection) error     { return j.rebootNodes(j.drawNode()) }
func rebootAllNodes(j *injection) error { return j.rebootNodes(j.cluster.Nodes...) }

func killRouter(j *injection) error {
	return j.killProcesses(j.holdFault, drawElement(j.random, j.cluster.Routers))
}

func pauseRouter(j *injection) error {
	return j.pauseProcesses(j.holdFault, drawElement(j.random, j.cluster.Routers))
}

// killNodeRepeatedly interrupts a node's recovery at many points.
func killNodeRepeatedly(j *injection) error {
	node := j.drawNode()
	defer j.lockProcesses(node)()
	for start := time.Now(); time.Since(start) < j.duration && j.ctx.Err() == nil; {
		if err := j.applyToAll("killing and starting", process.Restart, node); err != nil {
			return err
		}
		ctxtime.TrySleep(j.ctx, drawLogUniform(j.random, 20*time.Millisecond, time.Second))
	}
	return nil
}

func restartNode(j *injection) error {
	node := j.drawNode()
	defer j.lockProcesses(node)()
	return runInOrder(
		func() error { return j.applyToAll("terminating", process.Terminate, node) },
		func() error { return j.applyToAll("starting", process.Restart, node) })
}

// rebootNodesGracefully shuts nodes down before their reboot. In half of the draws, one node is cut off meanwhile.
func rebootNodesGracefully(j *injection) error {
	targets := j.drawNodes()
	defer j.lockProcesses(targets...)()
	return j.isolateNodes(func() error {
		return runInOrder(
			func() error { return j.applyToAll("terminating", process.Terminate, targets...) },
			func() error { return j.applyToAll("removing the mark", removeMark, targets...) },
			func() error { return j.applyToAll("starting", process.Restart, targets...) },
			j.holdFault)
	}, j.shuffleProcesses(j.cluster.Nodes)[:j.random.IntN(2)]...)
}

func disableControlLeader(j *injection) error {
	return j.disableNodes(j.holdFault, j.findNodes(j.lastStatus.Load().ControlLeader)...)
}

func disableControlMajority(j *injection) error {
	members := j.findReplicaNodes(j.lastStatus.Load().Control)
	return j.disableNodes(j.holdFault, j.shuffleProcesses(members)[:(len(members)+1)/2]...)
}

func (j *injection) findReplicaNodes(group client.Partition) []process {
	var addresses []string
	for _, replica := range group.Replicas {
		addresses = append(addresses, replica.Address)
	}
	return j.findNodes(addresses...)
}

// disableNodeDuringBulkLoad makes the other nodes truncate their logs, so that the absent one needs
// snapshots.
func disableNodeDuringBulkLoad(j *injection) error {
	return j.disableNodes(j.writeFiller, j.drawNode())
}

// writeFiller waits for half of the step's duration, and then writes so much that nodes flush their stores and truncate their logs.
func (j *injection) writeFiller() error {
	ctxtime.TrySleep(j.ctx, j.duration/2)
	ctx, cancel := context.WithTimeout(j.ctx, fillerTimeout)
	defer cancel()
	data := make([]byte, fillerBytes)
	for count := 0; count < fillerWriteCount && ctx.Err() == nil; count++ {
		for offset := 0; offset < len(data); offset += 8 {
			binary.LittleEndian.PutUint64(data[offset:], j.random.Uint64())
		}
		// Concurrent faults may fail the write, which only makes a snapshot less likely.
		_, _ = j.api.PutDocument(ctx, fillerOrg, "attachment",
			client.Document{Version: time.Now().UnixNano(), Body: j.schedule.encodeFiller(data)})
	}
	return nil
}

func (s Schedule) encodeFiller(data []byte) string {
	if s.HasWordlessFiller {
		return base32.NewEncoding(" !\"#$%&'()*+,-./:;<>?@[\\]^`{|}~\t").EncodeToString(data)
	}
	return base64.StdEncoding.EncodeToString(data)
}

// disableNodeWhileIdle stops the traffic, so that the node fails while its groups send no heartbeats.
func disableNodeWhileIdle(j *injection) error {
	j.trafficMutex.Lock()
	defer j.trafficMutex.Unlock()
	resumeRepairs := j.repairs.SuspendWrites()
	defer resumeRepairs()
	j.stopTraffic()
	ctxtime.TrySleep(j.ctx, idleDuration)
	return j.disableNodes(func() error {
		ctxtime.TrySleep(j.ctx, drawDuration(j.random, 0, idleDuration))
		j.stopTraffic = j.workload.StartTraffic(j.schedule.getTraffic())
		resumeRepairs()
		return j.holdFault()
	}, j.drawNode())
}

// stepClocks steps wall clocks forward or back, and the opposite way when the step ends.
func stepClocks(j *injection) error {
	targets := j.drawNodes()
	offset := drawLogUniform(j.random, time.Second, 365*24*time.Hour) * drawElement(j.random, []time.Duration{-1, 1})
	j.logger.Info("stepping clocks", "targets", getNames(targets), "offset", offset)
	return j.runWithOverlay(editPlans(targets, func(plan *fault.Plan) { plan.ClockOffset += offset }), j.holdFault)
}
