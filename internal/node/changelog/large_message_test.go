package changelog

import (
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/genswitch/genswitch/internal/base/pb"
)

// As in TCP, a dropped message blocks all later ones of its path.
func TestLeaderThatReceivesOnlySmallPacketsIsReplaced(t *testing.T) {
	const maxPacketBytes = 8900
	runWithQuiescentCluster(t, 3, 1, func(_ *testing.T, c *testCluster) {
		var blockedPaths sync.Map
		c.network.setFilter(func(path link, message *pb.RaftMessage) bool {
			if path.to == c.nodes[nodeA].address && message.SizeVT() > maxPacketBytes {
				blockedPaths.Store(path, true)
			}
			_, isBlocked := blockedPaths.Load(path)
			return !isBlocked
		})
		c.waitUntil("another node leads", func() bool {
			c.readValues(nodeB, 1)
			c.readValues(nodeC, 1)
			leader := c.getStatus(nodeB, 1).Leader
			return leader != 0 && leader != c.nodes[nodeA].id
		})
	})
}

// Without the follower's acknowledgements, Raft repeats its probe at each heartbeat.
func TestRepeatedProbesCarryNoLargeEntry(t *testing.T) {
	runWithQuiescentCluster(t, 3, 1, func(t *testing.T, c *testCluster) {
		var probeCount, largeProbeCount atomic.Int64
		c.network.setFilter(func(path link, message *pb.RaftMessage) bool {
			messageType := raftpb.MessageType(message.GetProtocol().GetType())
			if path.to == c.nodes[nodeC].address && messageType == raftpb.MsgApp {
				if probeCount.Add(1); message.SizeVT() >= largeAppendBytes {
					largeProbeCount.Add(1)
				}
			}
			return path.from != c.nodes[nodeC].address || messageType != raftpb.MsgAppResp
		})
		leader, _ := c.findReplica(nodeA, 1)
		follower, _ := c.findReplica(nodeC, 1)
		leader.updateWithoutFlush(func() { leader.node.ReportUnreachable(uint64(follower.memberID)) })
		acknowledged := c.appendValues(1, 1, largeAppendBytes)
		c.waitUntil("the probe is repeated", func() bool { return probeCount.Load() >= 5 })
		require.Zero(t, largeProbeCount.Load())
		c.network.setFilter(func(link, *pb.RaftMessage) bool { return true })
		c.requireValues(1, acknowledged, nodeC)
	})
}
