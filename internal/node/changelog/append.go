package changelog

import (
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/tracker"

	"github.com/genswitch/genswitch/internal/base/pb"
	"github.com/genswitch/genswitch/internal/node/changelog/leadership"
)

// largeAppendBytes is the size from which entries would delay other messages, and repeating them is costly.
const largeAppendBytes = 64 << 10

// appendFlow is a leader's record of its appends to one peer.
type appendFlow struct {
	// acknowledgedIndex is from the peer's last response, and lowPriorityIndex is the last index sent with lowPriority.
	acknowledgedIndex, lowPriorityIndex uint64
	// sentCommitIndex is that of the last append.
	sentCommitIndex uint64
	// While Raft probes a follower, it reads the entries again at every heartbeat response.
	// So after a repeated large append, these are ignored until throttleEndTick.
	largeAppendIndex uint64
	throttleEndTick  int64
	// hasGap means that the link of lowPriority has refused an append, so the peer will reject the later ones.
	hasGap bool
	// replicationLag follows the end of the peer's log toward the commit index.
	replicationLag leadership.LagMeter
}

// sendAppend puts a small append on the link of highPriority, where it shares frames with barriers and responses,
// unless it would overtake a large one.
func (m *messageExchange) sendAppend(recipient memberID, message *pb.RaftMessage) {
	g := m.group
	body, flow, messenger := message.GetProtocol(), &g.getPeer(recipient).appendFlow, g.host.messenger
	lastIndex, isLarge := body.Index+uint64(len(body.Entries)), body.SizeVT() >= largeAppendBytes
	if isLarge {
		if flow.largeAppendIndex == body.Index {
			flow.throttleEndTick = g.tick + g.timing.HeartbeatTicks
		}
		flow.largeAppendIndex = body.Index
	}
	// Entries that the peer may already have queued, or will reject, would saturate a slow link.
	if isProbing := (isLarge || flow.hasGap) && m.isProbing(recipient); isProbing || flow.hasGap {
		body.Entries, body.HasWithheldEntries, flow.hasGap = nil, true, !isProbing
	}
	isReachable := false
	switch {
	case body.IsReplicationSuspended:
	// The log does not hold a new entry yet.
	case isLarge, flow.acknowledgedIndex < flow.lowPriorityIndex,
		g.log.countBytes(min(flow.acknowledgedIndex, body.Index), lastIndex) >= largeAppendBytes:
		// If the link is only full, a report would make Raft repeat the appends in its queue. The rejection follows those.
		flow.lowPriorityIndex, isReachable = lastIndex, true
		if !messenger.queueMessage(recipient.GetNodeID(), lowPriority, message) && len(body.Entries) > 0 {
			flow.hasGap = true
		}
	case len(body.Entries) == 0 && body.Commit > flow.sentCommitIndex:
		// The followers that confirm the commit get a request for their digests, and a read learns it from its barrier.
		isRequested := g.witness.isAwaited(recipient) && body.Commit > g.digests.awaitedRequestIndex && body.Commit <= body.Index
		isReachable = isRequested || messenger.deferMessage(recipient.GetNodeID(), message)
	default:
		isReachable = messenger.queueMessage(recipient.GetNodeID(), highPriority, message)
	}
	if flow.sentCommitIndex = body.Commit; !isReachable {
		g.node.ReportUnreachable(uint64(recipient))
	}
}

// isProbing reports whether this leader has yet to learn where the log of follower ends.
func (m *messageExchange) isProbing(follower memberID) (isProbing bool) {
	m.group.node.WithProgress(func(member uint64, _ raft.ProgressType, progress tracker.Progress) {
		isProbing = isProbing || memberID(member) == follower && progress.State == tracker.StateProbe
	})
	return isProbing
}

// offersEntries reports whether an append has entries, or its answer would bring some.
func offersEntries(body *pb.RaftProtocolMessage) bool {
	return len(body.Entries) > 0 || body.HasWithheldEntries
}
