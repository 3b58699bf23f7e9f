package dispatch

import (
	"slices"
	"time"

	"github.com/genswitch/genswitch/internal/cluster/clustermap"
)

const (
	// A reply that lags by more than maxReplyLag is overdue: every write must be visible within 5 s.
	maxReplyLag = 4 * time.Second
	// replacementTimeout is how long an overdue reply waits for each other replica that is not suspected.
	replacementTimeout = 2 * time.Second
	// fresherReplyTimeout is how long any other reply that is not preferred waits for that of one other replica.
	fresherReplyTimeout = 60 * time.Millisecond
)

// heldReply is the state of a target whose reply is overdue or not preferred, while another replica is asked.
type heldReply struct {
	lag time.Duration
	// askedNodes includes the nodes that have yet to reply. The target waits for those until deadline.
	askedNodes []clustermap.Node
	deadline   time.Time
}

// getLag returns the age of the oldest change that reply lacks, or 0 for a type of reply that is always current.
func getLag(reply any) time.Duration {
	if lagging, hasLag := reply.(interface{ GetLagMilliseconds() uint64 }); hasLag {
		return time.Duration(lagging.GetLagMilliseconds()) * time.Millisecond
	}
	return 0
}

// handleFirstReply takes the reply of node for the target at index, and holds it if another replica may have a better one.
func (c *readCall[Reply]) handleFirstReply(index int, node clustermap.Node, reply Reply) {
	state := &c.states[index]
	c.replies[index], c.Targets[index].NodeID = reply, node.ID
	if lag := getLag(reply); lag <= maxReplyLag && (c.IsPreferred == nil || c.IsPreferred(reply)) {
		c.finishTarget(state)
	} else {
		state.held = &heldReply{lag: lag, askedNodes: slices.Clone(state.running), deadline: time.Now().Add(replacementTimeout)}
		state.running = removeNode(state.running, node)
		c.planReplacement(index)
	}
}

// handleFurtherResult keeps the better reply for the target at batchIndex of result, which has a held one.
func (c *readCall[Reply]) handleFurtherResult(result batchResult[Reply], batchIndex int) {
	index := result.indexes[batchIndex]
	state, target := &c.states[index], &c.Targets[index]
	state.running = removeNode(state.running, result.node)
	if result.err == nil {
		reply, isOverdue := result.reply.Replies[batchIndex], state.held.lag > maxReplyLag
		if isOverdue && getLag(reply) < state.held.lag || !isOverdue && c.IsPreferred(reply) {
			c.dispatcher.getPeer(target.NodeID).recordLoss(target.PartitionID, staleLossWeight)
			c.replies[index], target.NodeID, state.held.lag = reply, result.node.ID, min(getLag(reply), state.held.lag)
		}
	}
	if state.held.lag <= maxReplyLag {
		c.finishTarget(state)
	} else {
		c.planReplacement(index)
	}
}

// planReplacement asks a further replica, or accepts the held reply. For an overdue one, it asks all replicas in turn, outside
// the budget, and waits for the running attempts. For any other, it sends one hedge.
func (c *readCall[Reply]) planReplacement(index int) {
	d, state := c.dispatcher, &c.states[index]
	replicas, _ := d.getReplicas(c.Targets[index].PartitionID) // Without replicas, the held reply is used.
	node, found := d.chooseNode(c.Targets[index], replicas, c.draw, state.held.askedNodes)
	isOverdue, timeout := state.held.lag > maxReplyLag, replacementTimeout
	switch {
	case !isOverdue:
		found, timeout = found && !d.getPeer(node.ID).isSuspected() && d.budget.AllowHedge(), fresherReplyTimeout
	case found && len(state.running) == 0 && d.getPeer(node.ID).isSuspected():
		timeout = lateHedgeDelay
	}
	if found {
		state.held.askedNodes, state.held.deadline = append(state.held.askedNodes, node), time.Now().Add(timeout)
		c.planned = append(c.planned, assignment{node: node, indexes: []int{index}, isHedge: !isOverdue})
	} else if !isOverdue || len(state.running) == 0 {
		c.finishTarget(state)
	}
}

// handleHeldTimer follows the wakeTime of a target with a held reply.
func (c *readCall[Reply]) handleHeldTimer(index int, now time.Time) {
	switch state := &c.states[index]; {
	case state.held.deadline.After(now):
		c.scheduleWake(state, state.held.deadline)
	case state.held.lag > maxReplyLag:
		state.running = nil
		c.planReplacement(index)
	default:
		c.finishTarget(state)
	}
}
