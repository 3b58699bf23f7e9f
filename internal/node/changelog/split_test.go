package changelog

import (
	"bytes"
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"math"
	"slices"
	"testing"
	"time"

	"github.com/genswitch/genswitch/internal/base/apierror"
	"github.com/genswitch/genswitch/internal/node/changelog/raftgroup"
)

// A test machine splits at most once. The entry is splitMarker, its term, three voters and a learner or 0, and the list gets
// those and the entry's index.
const (
	splitMarker           = math.MaxUint64
	parentID, childID     = GroupID(1), GroupID(2)
	splitEntryValueCount  = 6
	truncatingValueCount  = 100
	truncatingValueLength = 4 << 10
)

func isSplitEntry(entry Entry) bool {
	return len(entry.Data) >= 8 && binary.LittleEndian.Uint64(entry.Data) == splitMarker
}

// applySplit gives the child a copy of the list. It requires mutex.
func (m *testMachine) applySplit(entry Entry) error {
	if slices.Contains(m.values, splitMarker) {
		return nil
	}
	split, err := openTestMachine(m.filesystem, childID)
	if err == nil && split.appliedIndex == 0 {
		err = split.replaceState(raftgroup.BootstrapIndex, m.values)
	}
	if err != nil {
		return err
	}
	values, err := readValues(bytes.NewReader(entry.Data))
	m.values = append(append(m.values, values...), entry.Index)
	return err
}

func (m *testMachine) TakeSplits() ([]Split, error) {
	values := m.getValues()
	start := slices.Index(values, splitMarker)
	if start < 0 || m.isSplitTaken {
		return nil, nil
	}
	m.isSplitTaken = true
	split, err := openTestMachine(m.filesystem, childID)
	if err != nil {
		return nil, err
	}
	end := start + splitEntryValueCount
	return []Split{{
		ID: childID, Term: values[start+1], Voters: values[start+2 : end-1], Learners: raftgroup.SubtractMembers(values[end-1:end], 0),
		Index: values[end], HasState: split.appliedIndex == raftgroup.BootstrapIndex,
	}}, nil
}

func (m *testMachine) ReserveSnapshot(io.Reader) error { return nil }

func proposeSplitEntry(group *Group, initial InitialMembers) error {
	ctx, cancel := context.WithTimeout(context.Background(), observationPeriod)
	defer cancel()
	data, _ := binary.Append(nil, binary.LittleEndian, slices.Concat([]uint64{splitMarker, initial.Term}, initial.Voters, []uint64{cmp.Or(initial.Learners...)}))
	_, err := group.ProposeSplit(ctx, data, initial)
	return err
}

// proposeSplit makes one attempt on each node. It also succeeds if no majority applies the entry.
func (c *testCluster) proposeSplit() (isCommitted bool) {
	for nodeIndex := range c.nodes {
		group, machine := c.findReplica(nodeIndex, parentID)
		if group != nil && (proposeSplitEntry(group, group.GetInitialMembers()) == nil || slices.Contains(machine.getValues(), splitMarker)) {
			return true
		}
	}
	return false
}

func startParent(t *testing.T, seed uint64, nodeCount int) (c *testCluster, inherited []uint64) {
	t.Parallel()
	c = startCluster(t, seed, nodeCount, 3, 1, nil)
	c.groupIDs = append(c.groupIDs, childID)
	c.setPlacement(nodeA, nodeB, nodeC)
	inherited = c.appendValues(parentID, 3, 0)
	c.requireValues(parentID, inherited, nodeA, nodeB, nodeC)
	return c, inherited
}

func TestSplitSurvivesPowerCutAtAnyStep(t *testing.T) {
	for seed := range uint64(12) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			c, inherited := startParent(t, seed, 3)
			proposed := make(chan bool)
			go func() { proposed <- c.proposeSplit() }()
			c.cutPower(nodeA, nodeB, nodeC)
			isAcknowledged := <-proposed
			c.startNode(nodeA, nodeB, nodeC)
			if !isAcknowledged {
				c.waitUntil("the split is committed", c.proposeSplit)
			}
			c.requireValues(childID, append(inherited, c.appendValues(childID, 2, 0)...), nodeA, nodeB, nodeC)
		})
	}
}

// B's old disk replays the split entry after its parent is proven. As a proven member of the child, it
// would form a majority with C that lacks an acknowledged value.
func TestOldDiskRecreatesSplitUnproven(t *testing.T) {
	c, acknowledged := startParent(t, 1, 3)
	oldDisk := c.copyDisk(nodeB)
	c.waitUntil("the split is committed", c.proposeSplit)
	c.requireValues(childID, acknowledged, nodeA, nodeB, nodeC)
	c.setIsolated(nodeC, true)
	acknowledged = append(acknowledged, c.appendValues(childID, 1, 0)...)

	// A stays up for the parent, which B needs in order to reach the entry, but not for the child.
	childOnA, _ := c.findReplica(nodeA, childID)
	childOnA.update(childOnA.stopReplica)
	c.stopNode(nodeB)
	c.nodes[nodeB].disk = oldDisk
	c.startNode(nodeB)
	_, machine := c.findReplica(nodeB, parentID)
	machine.applyGate.Lock()
	c.setIsolated(nodeC, false)
	c.waitUntil("B's parent is proven", func() bool { return !c.getStatus(nodeB, parentID).Unproven })
	machine.applyGate.Unlock()
	c.waitUntil("B has the split", func() bool { return c.getStatus(nodeB, childID).ID == childID })
	c.requireNoService(childID, nodeB, nodeC)

	c.stopNode(nodeA)
	c.startNode(nodeA)
	c.requireValues(childID, acknowledged, nodeB, nodeC, nodeA)
}

func TestReplicaThatMissesSplitEntryStillVotes(t *testing.T) {
	c, acknowledged := startParent(t, 1, 3)
	c.stopNode(nodeC)
	c.waitUntil("the split is committed", c.proposeSplit)
	acknowledged = append(acknowledged, c.appendValues(childID, 1, 0)...)
	c.truncateParentLog(nodeA, nodeB)
	// Without C's vote, the child has no leader that could replace C.
	c.stopNode(nodeA, nodeB)
	c.startNode(nodeA, nodeC)
	acknowledged = append(acknowledged, c.appendValues(childID, 1, 0)...)
	c.requireValues(childID, acknowledged, nodeC, nodeA)
}

func TestRestartDoesNotRecreateRemovedSplit(t *testing.T) {
	c, inherited := startParent(t, 1, 4)
	c.waitUntil("the split is committed", c.proposeSplit)
	c.requireValues(childID, inherited, nodeA, nodeB, nodeC)
	c.waitUntil("the split has left C", func() bool {
		for nodeIndex := range c.nodes {
			if split, _ := c.findReplica(nodeIndex, childID); split != nil {
				split.SetPlacement(c.placementVersion+1, c.collectNodeIDs(nodeA, nodeB, 3))
			}
		}
		_, tombstone := c.getHost(nodeC).findReplica(childID)
		return tombstone != nil
	})
	// Close discards a queued tombstone, and the replica is then opened again instead of being created.
	c.requireNoError(c.getHost(nodeC).waitUntilDurable(c.getHost(nodeC).appendRecords()))
	c.stopNode(nodeC)
	c.startNode(nodeC)
	c.requireValues(parentID, inherited, nodeC)
	if split := c.getHost(nodeC).GetGroup(childID); split != nil {
		t.Fatalf("C has the split again: %+v", split.GetStatus())
	}
	c.requireValues(childID, inherited, 3)
}

func TestLeaderDoesNotReplaceVoterWhoseParentLags(t *testing.T) {
	c, acknowledged := startParent(t, 1, 3)
	c.waitUntil("A leads", func() bool { return c.getStatus(nodeA, parentID).IsLeader })
	parent, machine := c.findReplica(nodeC, parentID)
	machine.applyGate.Lock()
	c.waitUntil("the split is committed", c.proposeSplit)
	acknowledged = append(acknowledged, c.appendValues(childID, 1, 0)...)
	start := time.Now()
	c.waitUntil("the leader has tried to replace C", func() bool { return time.Since(start) > 2*observationPeriod })
	machine.applyGate.Unlock()
	c.requireValues(childID, acknowledged, nodeC)
	if split, machine := c.findReplica(nodeC, childID); split.memberID != parent.memberID || machine.getRestoreCount() > 0 {
		t.Fatalf("C has member %x after %d snapshots, expected %x and none", split.memberID, machine.getRestoreCount(), parent.memberID)
	}
}

// The child cannot commit its first entry until its empty member has a snapshot of the initial state.
func TestSplitSendsItsInitialStateToEmptyMember(t *testing.T) {
	c, acknowledged := startParent(t, 1, 3)
	c.waitUntil("A leads", func() bool { return c.getStatus(nodeA, parentID).IsLeader })
	c.stopNode(nodeC)
	_, machine := c.findReplica(nodeB, parentID)
	machine.applyGate.Lock()
	defer machine.applyGate.Unlock()
	c.waitUntil("the split is committed", c.proposeSplit)
	c.requireNoError(c.getHost(nodeA).PurgeLog(t.Context()))
	c.startNode(nodeC)
	acknowledged = append(acknowledged, c.appendValues(childID, 1, 0)...)
	c.requireValues(childID, acknowledged, nodeC, nodeA)
}

// truncateParentLog appends until the nodes have discarded the entries that are committed now.
func (c *testCluster) truncateParentLog(nodeIndexes ...int) {
	commitIndex := c.getStatus(c.waitForLeader(parentID), parentID).CommitIndex
	for _, nodeIndex := range nodeIndexes {
		group, _ := c.findReplica(nodeIndex, parentID)
		c.waitUntil("the entries are truncated", func() (isTruncated bool) {
			c.appendValues(parentID, truncatingValueCount, truncatingValueLength)
			group.update(func() { isTruncated = group.state.TruncatedIndex > commitIndex })
			return isTruncated
		})
	}
}

func TestVoterThatIsBeingReplacedIsNoInitialVoter(t *testing.T) {
	c, inherited := startParent(t, 1, 4)
	group, _ := c.findReplica(nodeA, parentID)
	earlierVoters := group.GetInitialMembers().Voters
	isRefused := func() bool {
		leader, _ := c.findReplica(c.waitForLeader(parentID), parentID)
		initial := leader.GetInitialMembers()
		initial.Voters = append(initial.Voters[:1], raftgroup.SubtractMembers(earlierVoters, initial.Voters[0])...)
		err := proposeSplitEntry(leader, initial)
		if err == nil {
			t.Fatalf("the voters %x are accepted although C is replaced", initial.Voters)
		}
		return apierror.HasCode(err, apierror.ReplicaNotReady)
	}
	c.stopNode(nodeD)
	c.setPlacement(nodeA, nodeB, nodeD)
	c.waitUntil("a split is refused before the replacement", isRefused)
	c.startNode(nodeD)
	c.waitUntil("C is removed", func() bool { return c.getHost(nodeC).GetGroup(parentID) == nil })
	c.waitUntil("a split is refused after the replacement", isRefused)
	c.waitUntil("a split of the new voters is acknowledged", c.proposeSplit)
	c.requireValues(childID, inherited, nodeA, nodeB, nodeD)
}

// The child's log starts from the inherited state, so replaying it on an empty one would lose that.
func TestSplitWithoutItsInitialStateIsCorrupt(t *testing.T) {
	c, inherited := startParent(t, 1, 3)
	c.waitUntil("the split is committed", c.proposeSplit)
	c.requireValues(childID, inherited, nodeA, nodeB, nodeC)
	_, machine := c.findReplica(nodeA, childID)
	c.stopNode(nodeA)
	c.requireNoError(c.nodes[nodeA].disk.Remove(machine.path))
	if err := c.tryStartNode(nodeA); !errors.Is(err, ErrCorrupt) {
		t.Fatalf("Open returned %v, expected ErrCorrupt", err)
	}
}

func TestGroupIsNotCreatedOnLaterState(t *testing.T) {
	c, inherited := startParent(t, 1, 3)
	machine, err := openTestMachine(c.nodes[nodeA].disk, childID)
	c.requireNoError(err)
	c.requireNoError(machine.replaceState(raftgroup.BootstrapIndex+1, inherited))
	parent, _ := c.findReplica(nodeA, parentID)
	split := Split{ID: childID, Index: 2, Voters: parent.GetInitialMembers().Voters, HasState: true}
	if err := c.getHost(nodeA).createChild(split, splitParent{memberID: split.Voters[0]}); !errors.Is(err, ErrCorrupt) {
		t.Fatalf("createChild returned %v, expected ErrCorrupt", err)
	}
}
