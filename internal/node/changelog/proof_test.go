package changelog

import (
	"os"
	"slices"
	"testing"

	"github.com/genswitch/genswitch/internal/base/pb"
	"github.com/genswitch/genswitch/internal/node/changelog/raftgroup"
)

const nodeA, nodeB, nodeC = 0, 1, 2

// startWithOldDisk returns a cluster in which A and B have acknowledged a value while C was cut off,
// A is dead, and B is stopped with a disk from before that value.
func startWithOldDisk(t *testing.T) (c *testCluster, acknowledged []uint64) {
	c = startCluster(t, 1, 3, 3, 1, nil)
	acknowledged = c.appendValues(1, 3, 0)
	c.requireValues(1, acknowledged, nodeA, nodeB, nodeC)
	oldDisk := c.copyDisk(nodeB)
	c.setIsolated(nodeC, true)
	acknowledged = append(acknowledged, c.appendValues(1, 1, 0)...)
	c.stopNode(nodeA, nodeB)
	c.nodes[nodeB].disk = oldDisk
	c.setIsolated(nodeC, false)
	return c, acknowledged
}

func TestOldDiskServesNothingUntilLastVoterReturns(t *testing.T) {
	for name, isRebooted := range map[string]bool{"mark ahead of the disk": false, "no mark": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c, acknowledged := startWithOldDisk(t)
			if isRebooted {
				c.requireNoError(RemoveMark(c.markDirectory, c.nodes[nodeB].id))
			}
			// The second start finds a mark that matches the old disk.
			for range 2 {
				c.stopNode(nodeB)
				c.startNode(nodeB)
				c.requireNoService(1, nodeB, nodeC)
				c.waitUntil("B waits for A only", func() bool {
					status := c.getStatus(nodeB, 1)
					return status.Unproven && slices.Equal(status.AwaitedNodes, c.collectNodeIDs(nodeA))
				})
			}
			c.startNode(nodeA)
			c.requireValues(1, acknowledged, nodeB, nodeC, nodeA)
		})
	}
}

func TestOldDiskSupportsNoCandidateThatIsBehind(t *testing.T) {
	t.Parallel()
	c, acknowledged := startWithOldDisk(t)
	// A can only answer B's query: its own vote requests and entries do not arrive.
	c.startNode(nodeB)
	groupB, _ := c.findReplica(nodeB, 1)
	c.setIsolated(nodeA, true)
	c.startNode(nodeA)
	groupA, _ := c.findReplica(nodeA, 1)
	var reply *pb.RaftStateReply
	groupA.update(func() { reply = groupA.freshness.buildStateReply() })
	groupB.update(func() {
		reply.Nonce = groupB.freshness.verifier.Nonce
		groupB.freshness.receiveStateReply(groupA.memberID, reply)
	})
	c.waitUntil("B has all replies", func() bool { return len(c.getStatus(nodeB, 1).AwaitedNodes) == 0 })
	c.requireNoService(1, nodeB, nodeC)
	c.setIsolated(nodeA, false)
	c.requireValues(1, acknowledged, nodeB, nodeC, nodeA)
}

func TestProcessRestartNeedsNoPeer(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1, 3, 3, 1, nil)
	c.setIsolated(nodeC, true)
	acknowledged := c.appendValues(1, 3, 0)
	c.stopNode(nodeA, nodeB)
	c.setIsolated(nodeC, false)
	c.startNode(nodeB)
	c.requireValues(1, acknowledged, nodeB, nodeC)
}

func TestOldDiskRejoinsLeaderThatRemembersItsLog(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1, 3, 3, 1, nil)
	follower := (c.waitForLeader(1) + 1) % 3
	oldDisk := c.copyDisk(follower)
	acknowledged := c.appendValues(1, 10, 0)
	c.requireValues(1, acknowledged, follower)
	c.stopNode(follower)
	c.nodes[follower].disk = oldDisk
	c.startNode(follower)
	c.requireValues(1, acknowledged, follower)
}

func TestFullPowerCutRecoversByItself(t *testing.T) {
	for _, replicaCount := range []int{1, 3, 5} {
		c := startCluster(t, 1, replicaCount, replicaCount, 1, nil)
		allNodes := []int{0, 1, 2, 3, 4}[:replicaCount]
		var acknowledged []uint64
		for range 3 {
			acknowledged = append(acknowledged, c.appendValues(1, 5, 0)...)
			c.cutPower(allNodes...)
			c.startNode(allNodes...)
			c.requireValues(1, acknowledged, allNodes...)
		}
	}
}

// The other voters are unproven too, and must not wait for a member that the old disk never had.
func TestDiskOlderThanItsReplicaAnswersProof(t *testing.T) {
	for _, content := range []string{"nothing", "a removed replica", "an uninitialized replica"} {
		t.Run(content, func(t *testing.T) { testDiskOlderThanItsReplica(t, content) })
	}
}

func testDiskOlderThanItsReplica(t *testing.T, content string) {
	t.Parallel()
	const addedNode = 3
	c := startCluster(t, 1, 4, 3, 1, nil)
	if content == "a removed replica" {
		c.setPlacement(nodeA, nodeB, addedNode)
		c.waitUntilPlaced(nodeA, nodeB, addedNode)
	}
	oldDisk := c.copyDisk(addedNode)
	c.setPlacement(nodeA, nodeB, nodeC)
	c.waitUntilPlaced(nodeA, nodeB, nodeC)
	if content == "an uninitialized replica" {
		_, err := c.getHost(addedNode).createReplica(0, 1, nil)
		c.requireNoError(err)
		oldDisk = c.copyDisk(addedNode)
	}
	c.setPlacement(nodeA, nodeB, addedNode)
	c.waitUntilPlaced(nodeA, nodeB, addedNode)
	c.setIsolated(nodeB, true)
	acknowledged := c.appendValues(1, 3, 0)
	c.stopNode(nodeA, nodeB, addedNode)
	c.nodes[addedNode].disk = oldDisk
	for _, nodeIndex := range []int{nodeA, nodeB} {
		c.requireNoError(RemoveMark(c.markDirectory, c.nodes[nodeIndex].id))
	}
	c.setIsolated(nodeB, false)
	c.startNode(nodeB, addedNode)
	c.requireNoService(1, nodeB, addedNode)
	c.startNode(nodeA)
	c.requireValues(1, acknowledged, nodeB, nodeA, addedNode)
}

// A node whose old disk has forgotten a voter gets a new member. A reboot can precede the voter's removal.
func TestReplacementAnswersProofForForgottenVoter(t *testing.T) {
	for name, scenario := range map[string]struct {
		isLearner     bool
		rebootedNodes []int
	}{
		"uninitialized, all nodes reboot":   {false, []int{nodeA, nodeB, nodeC}},
		"uninitialized, other nodes reboot": {false, []int{nodeA, nodeB}},
		"learner, all nodes reboot":         {true, []int{nodeA, nodeB, nodeC}},
		"learner, its node reboots":         {true, []int{nodeC}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := startCluster(t, 1, 3, 2, 1, nil)
			oldDisk := c.copyDisk(nodeC)
			c.setPlacement(nodeA, nodeB, nodeC)
			c.waitUntilPlaced(nodeA, nodeB, nodeC)
			acknowledged := c.appendValues(1, 3, 0)
			// Without a placement, the leader takes no step of the replacement by itself.
			c.stopNode(nodeA, nodeB, nodeC)
			c.placement, c.nodes[nodeC].disk = nil, oldDisk
			c.startNode(nodeA, nodeB, nodeC)
			acknowledged = append(acknowledged, c.appendValues(1, 1, 0)...)
			if scenario.isLearner {
				c.addLearner(nodeC)
			} else {
				_, err := c.getHost(nodeC).createReplica(0, 1, nil)
				c.requireNoError(err)
			}
			for _, nodeIndex := range scenario.rebootedNodes {
				c.stopNode(nodeIndex)
				c.requireNoError(RemoveMark(c.markDirectory, c.nodes[nodeIndex].id))
			}
			c.startNode(scenario.rebootedNodes...)
			c.setPlacement(nodeA, nodeB, nodeC)
			c.waitUntilPlaced(nodeA, nodeB, nodeC)
			c.requireValues(1, acknowledged, nodeA, nodeB, nodeC)
		})
	}
}

// addLearner returns once a node has an initialized learner of group 1.
func (c *testCluster) addLearner(nodeIndex int) {
	c.waitUntil("the learner is initialized", func() bool {
		member, err := c.getHost(nodeIndex).createReplica(0, 1, nil)
		leader, _ := c.findReplica(c.waitForLeader(1), 1)
		leader.update(func() {
			if next := leader.state.Membership.CloneVT(); err == nil && !raftgroup.ContainsMember(next, member) {
				next.Learners = append(next.Learners, uint64(member))
				leader.placement.proposeMembership(next)
			}
		})
		return len(c.getStatus(nodeIndex, 1).Learners) > 0
	})
}

// An empty answer for a member that was removed is safe only with the membership that removed it.
func TestUninitializedMemberKeepsMembershipOfEarlierTombstone(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1, 3, 3, 1, nil)
	c.setPlacement(nodeA, nodeB)
	c.waitUntilPlaced(nodeA, nodeB)
	c.waitUntil("a new member is created", func() bool {
		_, err := c.getHost(nodeC).createReplica(0, 1, nil)
		return err == nil
	})
	c.stopNode(nodeC)
	c.requireNoError(RemoveMark(c.markDirectory, c.nodes[nodeC].id))
	c.startNode(nodeC)
	_, tombstone := c.getHost(nodeC).findReplica(1)
	if voters := raftgroup.CollectNodeIDs(tombstone.GetMembership().GetVoters()); len(voters) != 2 || slices.Contains(voters, c.nodes[nodeC].id) {
		t.Fatalf("the tombstone's voters are %v, expected %v", voters, c.collectNodeIDs(nodeA, nodeB))
	}
}

// A process that is killed between an fsync and the mark's update acknowledges that batch after its
// restart, without writing it again.
func TestMarkCoversEntriesThatOpenRecovers(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1, 3, 3, 1, nil)
	acknowledged := c.appendValues(1, 3, 0)
	c.requireValues(1, acknowledged, nodeB)
	c.stopNode(nodeB)
	oldDisk, markPath := c.copyDisk(nodeB), getMarkPath(c.markDirectory, c.nodes[nodeB].id)
	oldMark, err := os.ReadFile(markPath)
	c.requireNoError(err)
	c.startNode(nodeB)
	c.requireValues(1, append(acknowledged, c.appendValues(1, 1, 0)...), nodeB)
	c.stopNode(nodeA, nodeB, nodeC)
	c.requireNoError(os.WriteFile(markPath, oldMark, 0o600))

	c.startNode(nodeB)
	c.stopNode(nodeB)
	c.nodes[nodeB].disk = oldDisk
	c.startNode(nodeB)
	if status := c.getStatus(nodeB, 1); !status.Unproven {
		t.Fatalf("status is %+v, expected an unproven replica", status)
	}
}
