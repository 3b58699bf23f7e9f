package dispatch

import (
	"math"
	"slices"
	"time"

	"github.com/genswitch/genswitch/internal/balance"
	"github.com/genswitch/genswitch/internal/base/keyspace"
	"github.com/genswitch/genswitch/internal/cluster/clustermap"
)

// startHedgeTimers follows the first answer of several calls. Partitions are samples of their organization, so the others need about as long.
func (c *readCall[Reply]) startHedgeTimers() {
	c.awaitsFirstAnswer = false
	now, congestionDelay := time.Now(), c.dispatcher.getCongestionDelay()
	for i := range c.states {
		state := &c.states[i]
		if hedgeTime := now.Add(max(state.hedgeDelay, congestionDelay)); len(state.running) == 1 && hedgeTime.Before(state.wakeTime) {
			c.scheduleWake(state, hedgeTime)
		}
	}
}

// admitAttempt decides on a further attempt for a target without an answer, and probes the nodes that it waits for.
//
// Until the target isLate, a hedge needs a better replica and nodes that are not congested, so that saturation causes no further
// work. From then on the read may fail without one, so it takes a token of extraCalls, which also refills with time.
// Leaving suspected nodes for a responsive one is free.
func (c *readCall[Reply]) admitAttempt(index int, isLate bool) bool {
	d, target, running := c.dispatcher, c.Targets[index], c.states[index].running
	if len(running) == 0 {
		return !d.IsCongested() || d.extraCalls.takeToken(maxRepetitionBurst)
	}
	replicas, err := d.getReplicas(target.PartitionID)
	var isAdmitted bool
	switch {
	case err != nil:
		return true // planNextAttempt reports the error.
	case !slices.ContainsFunc(replicas, func(node clustermap.Node) bool { return !slices.Contains(running, node) }):
	case !isLate && d.IsCongested():
	case !d.hasResponsiveNode(running, nil) && d.hasResponsiveNode(replicas, running):
		return true
	case isLate:
		isAdmitted = d.extraCalls.takeToken(maxRepetitionBurst)
	default:
		isAdmitted = d.hasBetterReplica(target, replicas, running, time.Since(c.states[index].startTime)) && d.budget.AllowHedge()
	}
	if d.getCongestionDelay() <= probeInterval {
		for _, node := range running {
			d.checkNode(node, isAdmitted) // In an overload, a probe for each late read would double the calls.
		}
	}
	return isAdmitted
}

// hasBetterReplica reports whether a read of target that has waited for the nodes of running can gain from a hedge. It cannot if the
// other replicas are saturated, or cost much more: it is then probably waiting for one of those in its barrier.
func (d *Dispatcher) hasBetterReplica(target Target, replicas, running []clustermap.Node, waitTime time.Duration) bool {
	estimates, _ := d.estimateReplicas(make([]replicaEstimate, 0, balance.UsualReplicaCount), target, replicas)
	runningCost, otherCost := math.Inf(1), math.Inf(1)
	for i, estimate := range estimates {
		switch {
		case estimate.health != responsive:
		case slices.Contains(running, replicas[i]):
			runningCost = min(runningCost, estimate.computeWaitCost())
		case estimate.utilization < 1:
			otherCost = min(otherCost, estimate.computeWaitCost())
		}
	}
	return otherCost <= max(costTolerance*runningCost, float64(waitTime)/waitTimePerDelay)
}

// isSlowReplica reports whether the round trips to a replica take costTolerance times as long as those to another of the partition id.
// It gets reads only because the others are busy, or to detect its recovery.
func (d *Dispatcher) isSlowReplica(replica *peer, id keyspace.PartitionID, now time.Time) bool {
	maxOtherDelay := replica.EstimateDelay(now) / costTolerance
	if maxOtherDelay <= balance.MinDelay {
		return false
	}
	replicas, _ := d.getReplicas(id) // The attempt's outcome reports the error.
	return slices.ContainsFunc(replicas, func(node clustermap.Node) bool { return d.getPeer(node.ID).EstimateDelay(now) < maxOtherDelay })
}

// recordOutcome learns from the first answer for a target.
func (c *readCall[Reply]) recordOutcome(index int, answer batchResult[Reply]) {
	d, state, id := c.dispatcher, &c.states[index], c.Targets[index].PartitionID
	overtakenNodes := state.running[:slices.Index(state.running, answer.node)]
	d.getPeer(answer.node.ID).recordWin(id)
	if len(overtakenNodes) == 0 && (len(state.running) > 1 || state.isLong) && c.Class != nil {
		c.Class.RecordLostHedge(state.hedgeDelay)
	}
	for _, node := range overtakenNodes {
		if 2*answer.latency <= time.Since(state.startTime) {
			d.budget.RefundHedge()
		}
		d.getPeer(node.ID).recordLoss(id, lossWeight)
	}
}
