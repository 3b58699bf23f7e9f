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
)

// overdueReply is the state of a target whose other replicas are asked in turn, outside the budget.
type overdueReply struct {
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

// handleOverdueResult keeps the reply with the least lag for the target at batchIndex of result.
func (c *readCall[Reply]) handleOverdueResult(result batchResult[Reply], batchIndex int) {
	index := result.indexes[batchIndex]
	state, target := &c.states[index], &c.Targets[index]
	isFirst := state.overdue == nil
	if isFirst {
		state.overdue = &overdueReply{askedNodes: slices.Clone(state.running), deadline: time.Now().Add(replacementTimeout)}
	}
	state.running = removeNode(state.running, result.node)
	if result.err == nil {
		if reply := result.reply.Replies[batchIndex]; isFirst || getLag(reply) < state.overdue.lag {
			if !isFirst {
				c.dispatcher.getPeer(target.NodeID).recordLoss(target.PartitionID, staleLossWeight)
			}
			c.replies[index], target.NodeID, state.overdue.lag = reply, result.node.ID, getLag(reply)
		}
	}
	if state.overdue.lag <= maxReplyLag {
		c.finishTarget(state)
	} else {
		c.planReplacement(index)
	}
}

// planReplacement asks a further replica. It accepts the overdue reply if there is none, and no attempt is running.
func (c *readCall[Reply]) planReplacement(index int) {
	d, state := c.dispatcher, &c.states[index]
	if replicas, err := d.getReplicas(c.Targets[index].PartitionID); err == nil {
		if node, found := d.chooseNode(c.Targets[index], replicas, c.draw, state.overdue.askedNodes); found {
			timeout := replacementTimeout
			if len(state.running) == 0 && d.getPeer(node.ID).isSuspected() {
				timeout = lateHedgeDelay
			}
			state.overdue.askedNodes, state.overdue.deadline = append(state.overdue.askedNodes, node), time.Now().Add(timeout)
			c.planned = append(c.planned, assignment{node: node, indexes: []int{index}})
			return
		}
	}
	if len(state.running) == 0 {
		c.finishTarget(state)
	}
}
