package changelog

import (
	"testing"

	"github.com/genswitch/genswitch/internal/base/pb"
)

func TestOldDiskWithMarkExposesOldDiskAfterReboot(t *testing.T) {
	for name, isSecondDiskOld := range map[string]bool{"both disks are old": true, "the rebooted disk is current": false} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := startCluster(t, 1, 3, 3, 1, nil)
			earlier := c.requireValues(1, c.appendValues(1, 3, 0), nodeA, nodeB, nodeC)
			oldDiskA, oldDiskB := c.copyDisk(nodeA), c.copyDisk(nodeB)
			c.stopNode(nodeC)
			expected := c.requireValues(1, c.appendValues(1, 1, 0), nodeA)
			c.stopNode(nodeA, nodeB)
			if c.nodes[nodeA].disk = oldDiskA; isSecondDiskOld {
				c.nodes[nodeB].disk, expected = oldDiskB, earlier
			}
			c.requireNoError(RemoveMark(c.markDirectory, c.nodes[nodeB].id))
			// The evidence survives the loss of the mark.
			c.startNode(nodeA)
			c.cutPower(nodeA)
			c.startNode(nodeA, nodeB, nodeC)
			if isSecondDiskOld {
				c.requireNoService(1, nodeA, nodeB, nodeC)
				c.waitUntil("the status names the cause", func() bool { return c.getStatus(nodeB, 1).HasStaleMajority })
				c.recoverGroup(1, nodeA, nodeB, nodeC)
			}
			c.requireValues(1, expected, nodeA, nodeB, nodeC)
		})
	}
}

func TestMarkExposesLostCommitOfForkThatTheOldDiskLacks(t *testing.T) {
	c, inherited := startParent(t, 1, 3)
	oldDiskA, oldDiskB := c.copyDisk(nodeA), c.copyDisk(nodeB)
	c.waitUntil("the fork is acknowledged", c.proposeFork)
	c.requireValues(forkID, inherited, nodeA, nodeB, nodeC)
	// C gets every entry of the parent that the mark of A names.
	c.stopReplica(nodeA, parentID)
	c.requireValues(parentID, inherited, nodeC)
	c.stopNode(nodeC)
	c.requireValues(forkID, c.appendValues(forkID, 1, 0), nodeA)
	c.stopNode(nodeA, nodeB)
	c.nodes[nodeA].disk, c.nodes[nodeB].disk = oldDiskA, oldDiskB
	c.rebootNode(nodeB)
	c.startNode(nodeA, nodeC)
	c.waitUntil("the fork reports the loss", func() bool { return c.getStatus(nodeB, forkID).HasStaleMajority })
	c.requireNoService(forkID, nodeA, nodeB, nodeC)
}

func TestMarkExposesDiskThatIsRestoredDuringCatchUp(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1, 3, 3, 1, nil)
	earlier := c.requireValues(1, c.appendValues(1, 3, 0), nodeA, nodeB, nodeC)
	oldDiskA, oldDiskB := c.copyDisk(nodeA), c.copyDisk(nodeB)
	c.stopNode(nodeC)
	c.requireValues(1, c.appendValues(1, 1, 0), nodeA)
	c.stopNode(nodeA)
	c.nodes[nodeA].disk = oldDiskA
	// Proofs get their replies, but no replica gets an entry.
	c.network.setFilter(func(_ link, message *pb.RaftMessage) bool { return message.GetProtocol() == nil })
	c.startNode(nodeA, nodeC)
	c.waitUntil("the first phase of the proof has ended", func() bool {
		status := c.getStatus(nodeA, 1)
		return status.Unproven && len(status.AwaitedNodes) == 0
	})
	c.cutPower(nodeB)
	c.nodes[nodeB].disk = oldDiskB
	c.network.setFilter(func(link, *pb.RaftMessage) bool { return true })
	c.rebootNode(nodeB)
	c.requireNoService(1, nodeA, nodeB, nodeC)
	c.waitUntil("the status names the cause", func() bool { return c.getStatus(nodeA, 1).HasStaleMajority })
	c.recoverGroup(1, nodeA, nodeB, nodeC)
	c.requireValues(1, earlier, nodeA, nodeB, nodeC)
}
