package changelog

import (
	"maps"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/genswitch/genswitch/internal/base/pb"
)

// CountSentMessages returns the number of messages of each kind that the host has sent to other nodes.
func (h *Host) CountSentMessages() map[string]uint64 {
	h.messenger.mutex.Lock()
	defer h.messenger.mutex.Unlock()
	return maps.Clone(h.messenger.sentCounts)
}

func classifyMessage(message *pb.RaftMessage) (kind string) {
	switch protocolType := raftpb.MessageType(message.GetProtocol().GetType()); {
	case isAppendWithEntries(message):
		return "append"
	case protocolType == raftpb.MsgApp:
		return "empty_append"
	case protocolType == raftpb.MsgAppResp:
		return "acknowledgement"
	case protocolType == raftpb.MsgHeartbeat, protocolType == raftpb.MsgHeartbeatResp:
		return "heartbeat"
	case message.GetBarrierRequest() != nil, message.GetBarrierReply() != nil:
		return "barrier"
	case message.Body != nil:
		return "other"
	case message.Digest.GetHasTimedOut():
		return "skip"
	case message.Digest.GetRequestedIndex() != 0:
		return "digest_request"
	default:
		return "digest"
	}
}
