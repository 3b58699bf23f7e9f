package chaos

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/genswitch/genswitch/client"
	"github.com/genswitch/genswitch/internal/base/ctxtime"
)

// minNodeCount nodes must remain during a drain.
const minNodeCount = 3

// addNode lets the spare node take its share of replicas, and then drains it. In half of the draws, the
// node is killed while it receives them.
func addNode(j *injection) error {
	spare := j.cluster.SpareNodes[0]
	defer j.lockProcesses(spare)()
	actions := []func() error{func() error { return j.joinNode(spare) }}
	if j.random.IntN(2) == 0 {
		actions = append(actions, func() error {
			ctxtime.TrySleep(j.ctx, drawDuration(j.random, 0, j.duration/2))
			return j.runWhileKilled(j.holdFault, spare)
		})
	}
	return runInOrder(append(actions, j.holdFault, func() error { return j.retireNode(spare) })...)
}

func drainNode(j *injection) error { return j.cycleNode(false) }

// replaceDeadNode loses a voter for good: the node is down until it is retired.
func replaceDeadNode(j *injection) error { return j.cycleNode(true) }

// cycleNode retires a node and lets it join again with an empty disk.
func (j *injection) cycleNode(isKilled bool) error {
	node, spare := j.drawNode(), j.cluster.SpareNodes[0]
	defer j.lockProcesses(node, spare)()
	actions := []func() error{func() error { return j.retireNode(node) }, func() error { return j.joinNode(node) }}
	if isKilled {
		actions = slices.Insert(actions, 0, func() error { return j.applyToAll("killing", process.Kill, node) })
	}
	if len(j.cluster.Nodes) == minNodeCount {
		actions = append(slices.Insert(actions, 0, func() error { return j.joinNode(spare) }), func() error { return j.retireNode(spare) })
	}
	return runInOrder(actions...)
}

// joinNode starts a node that has no data, and waits until it is a member.
func (j *injection) joinNode(node process) error {
	if err := j.applyToAll("starting", process.Restart, node); err != nil {
		return err
	}
	return waitUntil(j.ctx, node.Name+" has joined", func(ctx context.Context) error {
		status, err := j.fetchStatus(ctx)
		if err == nil && !slices.ContainsFunc(status.Nodes, func(member client.Node) bool { return member.Address == node.Address && member.Healthy }) {
			err = fmt.Errorf("the members are %+v", status.Nodes)
		}
		return err
	})
}

// retireNode drains a node, requires that its process exits, and deletes its data. The caller holds its lock.
func (j *injection) retireNode(node process) error {
	j.logger.Info("draining", "target", node.Name)
	node.AllowSuccessfulExit(true)
	defer node.AllowSuccessfulExit(false)
	err := waitUntil(j.ctx, node.Name+" is drained", func(ctx context.Context) error {
		drain, err := j.api.StartDrain(ctx, node.Address)
		switch {
		case client.HasCode(err, client.CodeNotFound) && !node.IsRunning():
			return nil // The dead node timeout has retired it.
		case err != nil:
			return err
		case drain.State != client.NodeRetired:
			return fmt.Errorf("the drain is %+v; %s", *drain, describeUnhealthyGroups(j.lastStatus.Load()))
		case node.IsRunning():
			return errors.New("the process has not exited")
		}
		return nil
	})
	if err != nil {
		return err
	}
	return j.applyToAll("emptying the disk", removeDisk, node)
}
