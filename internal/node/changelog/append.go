package changelog

import "github.com/genswitch/genswitch/internal/base/pb"

// largeAppendBytes is the size from which entries would delay other messages, and repeating them is costly.
const largeAppendBytes = 64 << 10

// appendFlow is a leader's record of its appends to one peer.
type appendFlow struct {
	// acknowledgedIndex is from the peer's last response, and appendLaneIndex is the last index sent on appendLane.
	acknowledgedIndex, appendLaneIndex uint64
	// While Raft probes a follower, it repeats the append at every heartbeat response, and every read
	// barrier causes one. So after a repeated large append, these are ignored until throttleEndTick.
	largeAppendIndex uint64
	throttleEndTick  int64
}

// sendAppend puts a small append on controlLane, where it shares frames with barriers and responses,
// unless it would overtake a large one.
func (g *Group) sendAppend(recipient memberID, message *pb.RaftMessage) {
	body, flow, messenger := message.GetProtocol(), &g.getPeer(recipient).appendFlow, g.host.messenger
	if body.SizeVT() >= largeAppendBytes {
		if flow.largeAppendIndex == body.Index {
			flow.throttleEndTick = g.tick + heartbeatTicks
		}
		flow.largeAppendIndex = body.Index
	}
	lastIndex, isQueued := body.Index+uint64(len(body.Entries)), false
	switch {
	case body.IsReplicationSuspended:
	case flow.acknowledgedIndex < flow.appendLaneIndex,
		g.log.countBytes(min(flow.acknowledgedIndex, body.Index), lastIndex) >= largeAppendBytes:
		flow.appendLaneIndex = lastIndex
		isQueued = messenger.queueMessage(recipient.getNodeID(), appendLane, message)
	case len(body.Entries) == 0 && body.Commit > flow.appendLaneIndex && g.id != ControlGroupID:
		// Only a read barrier waits for the commit index of a small entry, and the barrier's response flushes it.
		isQueued = messenger.queueUntilNextFrame(recipient.getNodeID(), message)
	default:
		isQueued = messenger.queueMessage(recipient.getNodeID(), controlLane, message)
	}
	if !isQueued {
		g.node.ReportUnreachable(uint64(recipient))
	}
}
