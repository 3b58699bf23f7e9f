package changelog

import (
	"slices"
	"sync"
	"sync/atomic"
	"testing"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/genswitch/genswitch/internal/base/pb"
)

func TestSmallAppendsShareHighPriorityLinkAndReachIdleFollowers(t *testing.T) {
	runWithQuiescentCluster(t, 3, 1, func(t *testing.T, c *testCluster) {
		hasLowPriorityLink := func() bool {
			return slices.ContainsFunc(c.nodes, func(node *testNode) bool {
				messenger := node.process.Load().host.messenger
				messenger.mutex.Lock()
				defer messenger.mutex.Unlock()
				return slices.ContainsFunc(c.nodes, func(peer *testNode) bool { return messenger.links[linkKey{peer.id, lowPriority}] != nil })
			})
		}
		for _, size := range []int{100, largeAppendBytes} {
			last := c.appendValues(1, 10, size)[9]
			for nodeIndex := range c.nodes {
				_, machine := c.findReplica(nodeIndex, 1)
				c.waitUntil("the entry is applied without a barrier", func() bool { return slices.Contains(machine.getValues(), last) })
			}
			if isUsed := hasLowPriorityLink(); isUsed != (size == largeAppendBytes) {
				t.Fatalf("entries of %d bytes use the low-priority link: %t", size, isUsed)
			}
		}
	})
}

// The follower's responses are delayed for many heartbeats, and its link is full once.
func TestSlowLinkCarriesEachLargeEntryOnce(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1, 3, 3, 1, func(config *Config) { config.SegmentBytes = 32 << 20 })
	// On a busy machine, every append of maxAppendBytes can take longer than observationPeriod.
	c.proposalTimeout = testTimeout
	c.stopNode(nodeC)
	acknowledged := c.appendValues(1, 6, maxAppendBytes)
	c.stopNode(nodeA, nodeB)
	var sentEntries sync.Map
	var heartbeatCount atomic.Int64
	c.network.setFilter(func(path link, message *pb.RaftMessage) bool {
		body := message.GetProtocol()
		for _, entry := range body.GetEntries() {
			if path.to != c.nodes[nodeC].address || len(entry.Data) < largeAppendBytes {
				continue
			}
			if _, isRepeated := sentEntries.LoadOrStore(entryID{Term: body.Term, Index: entry.Index}, true); isRepeated {
				t.Errorf("the leader of term %d has sent entry %d twice", body.Term, entry.Index)
			}
		}
		if path.from != c.nodes[nodeC].address {
			return true
		} else if raftpb.MessageType(body.GetType()) == raftpb.MsgHeartbeatResp {
			heartbeatCount.Add(1)
		}
		return raftpb.MessageType(body.GetType()) != raftpb.MsgAppResp || body.Reject || heartbeatCount.Load() > 10
	})
	c.network.refusalCountdown.Store(3)
	c.startNode(nodeC, nodeA, nodeB)
	c.requireValues(1, acknowledged, nodeC)
}
