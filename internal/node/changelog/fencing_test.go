package changelog

import (
	"errors"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// migrateNode restarts a node on another machine, and returns the disk that the first one keeps.
func (c *testCluster) migrateNode(nodeIndex int) *vfs.MemFS {
	c.stopNode(nodeIndex)
	formerDisk := c.copyDisk(nodeIndex)
	c.nodes[nodeIndex].markDirectory = c.t.TempDir()
	c.startNode(nodeIndex)
	c.requireValues(1, nil, nodeIndex)
	return formerDisk
}

// returnToFormerMachine starts a stopped node with disk and its first mark. It may fail.
func (c *testCluster) returnToFormerMachine(nodeIndex int, disk *vfs.MemFS) {
	c.nodes[nodeIndex].disk, c.nodes[nodeIndex].markDirectory = disk, ""
	c.setIsolated(nodeIndex, true)
	c.startNode(nodeIndex)
	c.nodes[nodeIndex].process.Load().isFailureExpected.Store(true)
	c.setIsolated(nodeIndex, false)
}

func (c *testCluster) requireFailure(nodeIndex int, expected error) {
	c.t.Helper()
	failures := c.nodes[nodeIndex].process.Load().failures
	c.waitUntil("the node fails", func() bool { return len(failures) > 0 })
	if err := <-failures; !errors.Is(err, expected) {
		c.t.Fatalf("node %d failed with %v, expected %v", nodeIndex, err, expected)
	}
	c.stopNode(nodeIndex)
}

func TestDiskOnFormerMachineIsFenced(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1, 3, 3, 1, nil)
	c.requireValues(1, c.appendValues(1, 3, 0), nodeA, nodeB, nodeC)
	formerDisk := c.migrateNode(nodeB)
	// C must remember the incarnation across a compaction and a restart.
	_, lastSegment := c.getHost(nodeC).wal.GetSegmentRange()
	c.waitUntil("C has deleted its first segments", func() bool {
		c.appendValues(1, 4, 4096)
		hasFiles, err := c.getHost(nodeC).wal.HasFilesBefore(lastSegment + 1)
		return err == nil && !hasFiles
	})
	c.stopNode(nodeC)
	acknowledged := c.appendValues(1, 1, 0)
	c.stopNode(nodeA, nodeB)
	c.startNode(nodeC)
	c.returnToFormerMachine(nodeB, formerDisk)
	c.requireNoService(1, nodeB, nodeC)
	c.requireFailure(nodeB, ErrFenced)
	c.startNode(nodeB)
	c.requireNoService(1, nodeB, nodeC)
	c.startNode(nodeA)
	c.requireValues(1, acknowledged, nodeB, nodeC, nodeA)
}

// The copy has the latest incarnation, and contains the position of the first machine's mark.
func TestMarkDoesNotVouchForCopyFromAnotherMachine(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1, 3, 3, 1, nil)
	c.requireValues(1, c.appendValues(1, 3, 0), nodeA, nodeB, nodeC)
	c.migrateNode(nodeB)
	c.stopNode(nodeC)
	c.appendValues(1, 1, 0)
	earlierCopy := c.copyDisk(nodeB)
	acknowledged := c.appendValues(1, 1, 0)
	c.stopNode(nodeA, nodeB)
	c.startNode(nodeC)
	c.returnToFormerMachine(nodeB, earlierCopy)
	c.requireNoService(1, nodeB, nodeC)
	c.startNode(nodeA)
	c.requireValues(1, acknowledged, nodeB, nodeC, nodeA)
}

func TestVoterThatJoinsAfterProofFencesToo(t *testing.T) {
	t.Parallel()
	const addedNode = 3
	c := startCluster(t, 1, 4, 3, 1, nil)
	c.requireValues(1, c.appendValues(1, 3, 0), nodeA, nodeB, nodeC)
	c.network.setLinkCut(c.nodes[nodeB].address, c.nodes[addedNode].address, true)
	former := c.getHost(nodeB).describeIncarnation()
	c.migrateNode(nodeB)
	c.stopNode(nodeB)
	c.setPlacement(nodeA, nodeB, nodeC, addedNode)
	c.waitUntil("the added node votes", func() bool { return len(c.getStatus(addedNode, 1).Voters) == 4 })
	if !c.getHost(addedNode).incarnations.isFenced(former) {
		t.Fatalf("the added voter accepts incarnation %x", former.Value)
	}
}

func TestRunningNodeIsFencedByItsClone(t *testing.T) {
	for expected, isCloneStopped := range map[error]bool{ErrFenced: true, ErrDuplicate: false} {
		t.Run(expected.Error(), func(t *testing.T) {
			t.Parallel()
			const clone = 3
			c := startCluster(t, 1, 4, 3, 1, nil)
			c.requireValues(1, c.appendValues(1, 3, 0), nodeA, nodeB, nodeC)
			c.nodes[nodeB].process.Load().isFailureExpected.Store(true)
			c.setIsolated(nodeB, true)
			c.cloneNode(nodeB, clone, t.TempDir())
			c.startNode(clone)
			c.requireValues(1, nil, clone)
			c.stopNode(nodeC)
			acknowledged := c.appendValues(1, 1, 0)
			if c.stopNode(nodeA); isCloneStopped {
				c.stopNode(clone)
			}
			c.setIsolated(nodeB, false)
			c.startNode(nodeC)
			c.requireNoService(1, nodeB)
			c.requireFailure(nodeB, expected)
			c.startNode(nodeA)
			c.requireValues(1, acknowledged, nodeC, nodeA)
		})
	}
}

func TestMajorityOfStaleDisksNeedsRecovery(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1, 3, 3, 1, nil)
	earlier := c.requireValues(1, c.appendValues(1, 3, 0), nodeA, nodeB, nodeC)
	oldDiskA, oldDiskB := c.copyDisk(nodeA), c.copyDisk(nodeB)
	c.stopNode(nodeC)
	c.appendValues(1, 1, 0)
	c.stopNode(nodeA, nodeB)
	c.nodes[nodeA].disk, c.nodes[nodeB].disk = oldDiskA, oldDiskB
	c.startNode(nodeA, nodeB, nodeC)
	c.requireNoService(1, nodeA, nodeB, nodeC)
	// The evidence survives the loss of the marks.
	c.cutPower(nodeA, nodeB)
	c.startNode(nodeA, nodeB)
	c.requireNoService(1, nodeA, nodeB, nodeC)
	c.waitUntil("the status names the cause", func() bool {
		return c.getStatus(nodeA, 1).HasStaleMajority && c.getStatus(nodeB, 1).HasStaleMajority
	})
	c.recoverGroup(1, nodeA, nodeB, nodeC)
	c.requireValues(1, earlier, nodeA, nodeB, nodeC)
}

func (c *testCluster) cloneNode(original, clone int, markDirectory string) {
	c.stopNode(clone)
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.nodes[clone].id, c.nodes[clone].disk, c.nodes[clone].markDirectory = c.nodes[original].id, c.copyDisk(original), markDirectory
}

// The mark would vouch for the clone too, so neither would fence the other.
func TestCloneCannotShareMarkOfRunningNode(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1, 4, 3, 1, nil)
	c.cloneNode(nodeB, 3, "")
	if err := c.tryStartNode(3); err == nil {
		t.Fatal("two hosts use one mark")
	}
}

func TestNodeKeepsItsDataUntilItsCloneIsProven(t *testing.T) {
	t.Parallel()
	const clone = 3
	c := startCluster(t, 1, 4, 3, 1, nil)
	c.requireValues(1, c.appendValues(1, 3, 0), nodeA, nodeB, nodeC)
	c.cloneNode(nodeB, clone, t.TempDir())
	c.stopNode(nodeA)
	c.nodes[nodeB].process.Load().isFailureExpected.Store(true)
	c.startNode(clone)
	c.waitUntil("the original is fenced", c.getHost(nodeB).isFenced.Load)
	c.requireNoService(1, nodeB, clone)
	c.stopNode(clone)
	c.requireFailure(nodeB, ErrFenced)
}
