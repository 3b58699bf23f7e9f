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

// startWithLostCommitOfSplit gives A and B disks from before a split, whose last commit the stopped C lacks. Only B runs, after a reboot.
func startWithLostCommitOfSplit(t *testing.T) *testCluster {
	c, inherited := startParent(t, 1, 3)
	oldDiskA, oldDiskB := c.copyDisk(nodeA), c.copyDisk(nodeB)
	c.waitUntil("the split is committed", c.proposeSplit)
	c.requireValues(childID, inherited, nodeA, nodeB, nodeC)
	// C gets every entry of the parent that the mark of A names.
	c.stopReplica(nodeA, parentID)
	c.requireValues(parentID, inherited, nodeC)
	c.stopNode(nodeC)
	c.requireValues(childID, c.appendValues(childID, 1, 0), nodeA)
	c.stopNode(nodeA, nodeB)
	c.nodes[nodeA].disk, c.nodes[nodeB].disk = oldDiskA, oldDiskB
	c.rebootNode(nodeB)
	return c
}

func TestMarkExposesLostCommitOfSplitThatTheOldDiskLacks(t *testing.T) {
	for name, restartNode := range map[string]func(*testCluster){
		"first start": func(*testCluster) {},
		"restart":     func(c *testCluster) { c.stopNode(nodeA); c.startNode(nodeA) },
		"power loss":  func(c *testCluster) { c.cutPower(nodeA); c.startNode(nodeA) },
	} {
		t.Run(name, func(t *testing.T) {
			c := startWithLostCommitOfSplit(t)
			c.startNode(nodeA)
			restartNode(c)
			c.startNode(nodeC)
			c.waitUntil("the split reports the loss", func() bool { return c.getStatus(nodeB, childID).HasStaleMajority })
			c.requireNoService(childID, nodeA, nodeB, nodeC)
		})
	}
}

func TestCommitFileExposesDamagedTailBesideOldDisk(t *testing.T) {
	for name, isOtherDiskOld := range map[string]bool{"the other disk is old": true, "the other disk is current": false} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := startCluster(t, 1, 3, 3, 1, nil)
			c.lastValue.Store(0x0123456789abcdef)
			c.requireValues(1, c.appendValues(1, 3, 0), nodeA, nodeB, nodeC)
			oldDisk := c.copyDisk(nodeB)
			c.stopNode(nodeC)
			acknowledged := c.appendValues(1, 1, 0)
			c.requireValues(1, acknowledged, nodeA)
			c.stopNode(nodeA, nodeB)
			if c.damageLog(nodeA, acknowledged[0], invertTail); isOtherDiskOld {
				c.nodes[nodeB].disk = oldDisk
			}
			c.rebootNode(nodeA)
			c.rebootNode(nodeB)
			if c.startNode(nodeC); isOtherDiskOld {
				c.requireNoService(1, nodeA, nodeB, nodeC)
				c.waitUntil("the status names the cause", func() bool { return c.getStatus(nodeB, 1).HasStaleMajority })
			} else {
				c.requireValues(1, acknowledged, nodeA, nodeB, nodeC)
			}
		})
	}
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
