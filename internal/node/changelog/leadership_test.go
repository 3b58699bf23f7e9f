package changelog

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/genswitch/genswitch/internal/node/changelog/raftgroup"
)

func (c *testCluster) setPairCut(first, second int, isCut bool) {
	c.network.setLinkCut(c.nodes[first].address, c.nodes[second].address, isCut)
	c.network.setLinkCut(c.nodes[second].address, c.nodes[first].address, isCut)
}

func TestLeadershipStaysWithVoterThatReachesAll(t *testing.T) {
	runWithQuiescentCluster(t, 3, 1, func(t *testing.T, c *testCluster) {
		c.setPairCut(nodeA, nodeB, true)
		c.requireValues(1, c.appendValues(1, 1, 0), nodeB)
		c.waitUntil("C leads", func() bool { return c.getStatus(nodeC, 1).IsLeader })
		leader, _ := c.findReplica(nodeC, 1)
		term := leader.GetStatus().Term
		c.waitUntil("the preferred leader has been healthy for long", func() (isHealthy bool) {
			leader.update(func() {
				if isHealthy = leader.countHealthyTicks(raftgroup.NewMemberID(c.nodes[nodeA].id, 0)) > 4*electionTicks; leader.state.Term != term || leader.node.BasicStatus().LeadTransferee != 0 {
					t.Error("C returned the leadership to a node that cannot reach B")
				}
			})
			return isHealthy
		})
		c.requireValues(1, c.appendValues(1, 1, 0), nodeA, nodeB, nodeC)
		c.setPairCut(nodeA, nodeB, false)
		c.waitUntil("the preferred leader leads again", func() bool { return c.getStatus(nodeA, 1).IsLeader })
	})
}

func TestLeadershipLeavesSlowDisk(t *testing.T) {
	runWithQuiescentCluster(t, 3, 1, func(t *testing.T, c *testCluster) {
		process := c.nodes[nodeA].process.Load()
		process.onDiskOperation.Store(new(errorfs.InjectorFunc(func(operation errorfs.Op) error {
			if operation.Kind == errorfs.OpFileSyncData {
				time.Sleep(electionTicks * testTickInterval) // Too short for isDiskStalled.
			}
			return nil
		})))
		c.waitUntil("another node leads", func() bool {
			c.appendValues(1, 1, 0)
			return c.getStatus(nodeB, 1).IsLeader || c.getStatus(nodeC, 1).IsLeader
		})
		process.onDiskOperation.Store(nil)
		c.waitUntil("the preferred leader leads again", func() bool {
			c.appendValues(1, 1, 0)
			return c.getStatus(nodeA, 1).IsLeader
		})
	})
}

func TestLeadershipLeavesNodeWhoseReadsStall(t *testing.T) {
	runWithQuiescentCluster(t, 3, 1, func(t *testing.T, c *testCluster) {
		c.getHost(nodeA).SetReadStall(testTiming.ConvertToDuration(2 * testTiming.LeaderlessTicks))
		c.waitUntilLedByOthers(nodeA)
		if lagging := c.getHost(nodeA).GetGroup(1).ListLaggingVoters(); len(lagging) != 1 || c.countTermsDuring(testTiming.MinPenaltyTicks) != 0 {
			t.Errorf("the lagging voters are %v, expected nodeA, and no further election", lagging)
		}
		c.getHost(nodeA).SetReadStall(0)
		c.waitUntil("the preferred leader leads again", func() bool { return c.getStatus(nodeA, 1).IsLeader })
	})
}

func TestExhaustedDiskGetsEntriesOnlyWhenMajorityNeedsIt(t *testing.T) {
	t.Parallel()
	var availableBytes atomic.Uint64
	availableBytes.Store(5 << 30)
	c := startCluster(t, 1, 3, 3, 1, func(config *Config) {
		if config.Address == "node-0" {
			config.FS = sizedFS{config.FS, &availableBytes}
		}
	})
	c.setPlacement(nodeA, nodeB, nodeC)
	c.waitUntilQuiescent()
	availableBytes.Store(1 << 20)
	var acknowledged []uint64
	full, _ := c.findReplica(nodeA, 1)
	c.waitUntil("the full node follows, and gets no entries", func() (isSuspended bool) {
		acknowledged = append(acknowledged, c.appendValues(1, 1, 0)...)
		commitIndex := c.getStatus(nodeB, 1).CommitIndex
		full.update(func() { isSuspended = full.space.isSuspended && full.state.LastIndex+20 < commitIndex })
		return isSuspended
	})
	c.requireValues(1, acknowledged, nodeB)
	c.stopNode(nodeC)
	reachableNode, _ := c.findReplica(nodeB, 1)
	c.waitUntil("an urgent entry commits with the full node", func() bool {
		_, err := reachableNode.Propose(t.Context(), encodeValue(0, 0), ClassUrgent)
		return err == nil
	})
	c.requireValues(1, acknowledged, nodeA)
}

func TestNewLeaderCountsOtherFollowerAsHavingSpace(t *testing.T) {
	runWithQuiescentCluster(t, 3, 1, func(t *testing.T, c *testCluster) {
		successor, other := c.getHost(nodeB).GetGroup(1), c.getHost(nodeC).GetGroup(1)
		for range 2 * electionTicks {
			c.requireValues(1, c.appendValues(1, 1, 0), nodeB)
			time.Sleep(testTickInterval)
		}
		c.setPairCut(nodeB, nodeC, true)
		leader := c.getHost(nodeA).GetGroup(1)
		leader.update(func() { leader.node.TransferLeader(uint64(successor.memberID)) })
		c.waitUntil("B leads", func() bool { return successor.GetStatus().IsLeader })
		successor.update(func() {
			if _, isActive := successor.space.findSpaceLevel(other.memberID); !isActive {
				t.Error("C is inactive before it could answer its new leader")
			}
		})
	})
}

func TestSlowLeaderYieldsUntilItRecovers(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1, 3, 3, 1, nil)
	acknowledged := c.appendValues(1, 1, 0)
	c.setPlacement(nodeA, nodeB, nodeC)
	c.waitUntilPlaced(nodeA, nodeB, nodeC)
	c.waitUntil("the slow node has passed its leadership on", func() bool {
		for range 32 {
			c.getHost(nodeA).delay.RecordSample(testTiming.MaxDelaySample)
		}
		if group, _ := c.findReplica(nodeA, 1); group != nil {
			group.update(group.quiescence.wakeReplica)
		}
		return c.getStatus(nodeB, 1).IsLeader || c.getStatus(nodeC, 1).IsLeader
	})
	c.waitUntil("the preferred leader leads again", func() bool { return c.getStatus(nodeA, 1).IsLeader })
	c.requireValues(1, acknowledged, nodeA, nodeB, nodeC)
}
