package changelog

import (
	"bytes"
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
)

// A test machine forks at most once. The entry is forkMarker, its term and three voters, and the list gets
// those and the entry's index.
const (
	forkMarker            = math.MaxUint64
	parentID, forkID      = GroupID(1), GroupID(2)
	forkEntryValueCount   = 5
	truncatingValueCount  = 100
	truncatingValueLength = 4 << 10
)

func isForkEntry(entry Entry) bool {
	return len(entry.Data) >= 8 && binary.LittleEndian.Uint64(entry.Data) == forkMarker
}

// applyFork gives the fork a copy of the list. It requires mutex.
func (m *testMachine) applyFork(entry Entry) error {
	if slices.Contains(m.values, forkMarker) {
		return nil
	}
	fork, err := openTestMachine(m.filesystem, forkID)
	if err == nil && fork.appliedIndex == 0 {
		err = fork.replaceState(bootstrapIndex, m.values)
	}
	if err != nil {
		return err
	}
	values, err := readValues(bytes.NewReader(entry.Data))
	m.values = append(append(m.values, values...), entry.Index)
	return err
}

func (m *testMachine) TakeForks() ([]Fork, error) {
	values := m.getValues()
	start := slices.Index(values, forkMarker)
	if start < 0 || m.isForkTaken {
		return nil, nil
	}
	m.isForkTaken = true
	fork, err := openTestMachine(m.filesystem, forkID)
	if err != nil {
		return nil, err
	}
	end := start + forkEntryValueCount
	return []Fork{{ID: forkID, Term: values[start+1], Voters: values[start+2 : end], Index: values[end], HasState: fork.appliedIndex == bootstrapIndex}}, nil
}

func (m *testMachine) ReserveSnapshot(io.Reader) error { return nil }

func proposeForkEntry(group *Group, founders ForkFounders) error {
	ctx, cancel := context.WithTimeout(context.Background(), observationPeriod)
	defer cancel()
	data, _ := binary.Append(nil, binary.LittleEndian, append([]uint64{forkMarker, founders.Term}, founders.Voters...))
	_, err := group.ProposeFork(ctx, data, founders)
	return err
}

// proposeFork makes one attempt on each node.
func (c *testCluster) proposeFork() (isAcknowledged bool) {
	for nodeIndex := range c.nodes {
		if group, _ := c.findReplica(nodeIndex, parentID); group != nil && proposeForkEntry(group, group.GetForkFounders()) == nil {
			return true
		}
	}
	return false
}

func startParent(t *testing.T, seed uint64, nodeCount int) (c *testCluster, inherited []uint64) {
	t.Parallel()
	c = startCluster(t, seed, nodeCount, 3, 1, nil)
	c.groupIDs = append(c.groupIDs, forkID)
	c.setPlacement(nodeA, nodeB, nodeC)
	inherited = c.appendValues(parentID, 3, 0)
	c.requireValues(parentID, inherited, nodeA, nodeB, nodeC)
	return c, inherited
}

func TestForkSurvivesPowerCutAtAnyStep(t *testing.T) {
	for seed := range uint64(12) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			c, inherited := startParent(t, seed, 3)
			proposed := make(chan bool)
			go func() { proposed <- c.proposeFork() }()
			c.cutPower(nodeA, nodeB, nodeC)
			isAcknowledged := <-proposed
			c.startNode(nodeA, nodeB, nodeC)
			if !isAcknowledged {
				c.waitUntil("the fork is acknowledged", c.proposeFork)
			}
			c.requireValues(forkID, append(inherited, c.appendValues(forkID, 2, 0)...), nodeA, nodeB, nodeC)
		})
	}
}

// B's old disk replays the fork entry after its parent is proven. As a proven member of the fork, it
// would form a majority with C that lacks an acknowledged value.
func TestOldDiskRecreatesForkUnproven(t *testing.T) {
	c, acknowledged := startParent(t, 1, 3)
	oldDisk := c.copyDisk(nodeB)
	c.waitUntil("the fork is acknowledged", c.proposeFork)
	c.requireValues(forkID, acknowledged, nodeA, nodeB, nodeC)
	c.setIsolated(nodeC, true)
	acknowledged = append(acknowledged, c.appendValues(forkID, 1, 0)...)

	// A stays up for the parent, which B needs in order to reach the entry, but not for the fork.
	forkOnA, _ := c.findReplica(nodeA, forkID)
	forkOnA.update(forkOnA.stopReplica)
	c.stopNode(nodeB)
	c.nodes[nodeB].disk = oldDisk
	c.startNode(nodeB)
	_, machine := c.findReplica(nodeB, parentID)
	machine.applyGate.Lock()
	c.setIsolated(nodeC, false)
	c.waitUntil("B's parent is proven", func() bool { return !c.getStatus(nodeB, parentID).Unproven })
	machine.applyGate.Unlock()
	c.waitUntil("B has the fork", func() bool { return c.getStatus(nodeB, forkID).ID == forkID })
	c.requireNoService(forkID, nodeB, nodeC)

	c.stopNode(nodeA)
	c.startNode(nodeA)
	c.requireValues(forkID, acknowledged, nodeB, nodeC, nodeA)
}

func TestReplicaThatMissesForkEntryStillVotes(t *testing.T) {
	c, acknowledged := startParent(t, 1, 3)
	c.stopNode(nodeC)
	c.waitUntil("the fork is acknowledged", c.proposeFork)
	acknowledged = append(acknowledged, c.appendValues(forkID, 1, 0)...)
	c.truncateParentLog(nodeA, nodeB)
	// Without C's vote, the fork has no leader that could replace C.
	c.stopNode(nodeA, nodeB)
	c.startNode(nodeA, nodeC)
	acknowledged = append(acknowledged, c.appendValues(forkID, 1, 0)...)
	c.requireValues(forkID, acknowledged, nodeC, nodeA)
}

func TestRestartDoesNotRecreateRemovedFork(t *testing.T) {
	c, inherited := startParent(t, 1, 4)
	c.waitUntil("the fork is acknowledged", c.proposeFork)
	c.requireValues(forkID, inherited, nodeA, nodeB, nodeC)
	c.waitUntil("the fork has left C", func() bool {
		for nodeIndex := range c.nodes {
			if fork, _ := c.findReplica(nodeIndex, forkID); fork != nil {
				fork.SetPlacement(c.placementVersion+1, c.collectNodeIDs(nodeA, nodeB, 3))
			}
		}
		_, tombstone := c.getHost(nodeC).findReplica(forkID)
		return tombstone != nil
	})
	// Close discards a queued tombstone, and the replica is then opened again instead of being created.
	c.requireNoError(c.getHost(nodeC).waitUntilDurable(c.getHost(nodeC).appendRecords()))
	c.stopNode(nodeC)
	c.startNode(nodeC)
	c.requireValues(parentID, inherited, nodeC)
	if fork := c.getHost(nodeC).GetGroup(forkID); fork != nil {
		t.Fatalf("C has the fork again: %+v", fork.GetStatus())
	}
	c.requireValues(forkID, inherited, 3)
}

func TestLeaderDoesNotReplaceVoterWhoseParentLags(t *testing.T) {
	c, acknowledged := startParent(t, 1, 3)
	c.waitUntil("A leads", func() bool { return c.getStatus(nodeA, parentID).IsLeader })
	parent, machine := c.findReplica(nodeC, parentID)
	machine.applyGate.Lock()
	c.waitUntil("the fork is acknowledged", c.proposeFork)
	acknowledged = append(acknowledged, c.appendValues(forkID, 1, 0)...)
	start := time.Now()
	c.waitUntil("the leader has tried to replace C", func() bool { return time.Since(start) > 2*observationPeriod })
	machine.applyGate.Unlock()
	c.requireValues(forkID, acknowledged, nodeC)
	if fork, machine := c.findReplica(nodeC, forkID); fork.memberID != parent.memberID || machine.getRestoreCount() > 0 {
		t.Fatalf("C has member %x after %d snapshots, expected %x and none", fork.memberID, machine.getRestoreCount(), parent.memberID)
	}
}

// The fork cannot commit its first entry until its empty member has a snapshot of the initial state.
func TestForkSendsItsInitialStateToEmptyMember(t *testing.T) {
	c, acknowledged := startParent(t, 1, 3)
	c.waitUntil("A leads", func() bool { return c.getStatus(nodeA, parentID).IsLeader })
	c.stopNode(nodeC)
	_, machine := c.findReplica(nodeB, parentID)
	machine.applyGate.Lock()
	defer machine.applyGate.Unlock()
	c.waitUntil("the fork is acknowledged", c.proposeFork)
	c.truncateParentLog(nodeA)
	c.startNode(nodeC)
	acknowledged = append(acknowledged, c.appendValues(forkID, 1, 0)...)
	c.requireValues(forkID, acknowledged, nodeC, nodeA)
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

func TestVoterThatIsBeingReplacedFoundsNoFork(t *testing.T) {
	c, inherited := startParent(t, 1, 4)
	group, _ := c.findReplica(nodeA, parentID)
	earlierVoters := group.GetForkFounders().Voters
	isRefused := func() bool {
		leader, _ := c.findReplica(c.waitForLeader(parentID), parentID)
		founders := leader.GetForkFounders()
		founders.Voters = append(founders.Voters[:1], subtractMembers(earlierVoters, founders.Voters[0])...)
		err := proposeForkEntry(leader, founders)
		if err == nil {
			t.Fatalf("the voters %x are accepted although C is replaced", founders.Voters)
		}
		return apierror.HasCode(err, apierror.ReplicaNotReady)
	}
	c.stopNode(nodeD)
	c.setPlacement(nodeA, nodeB, nodeD)
	c.waitUntil("a fork is refused before the replacement", isRefused)
	c.startNode(nodeD)
	c.waitUntil("C is removed", func() bool { return c.getHost(nodeC).GetGroup(parentID) == nil })
	c.waitUntil("a fork is refused after the replacement", isRefused)
	c.waitUntil("a fork of the new voters is acknowledged", c.proposeFork)
	c.requireValues(forkID, inherited, nodeA, nodeB, nodeD)
}

// The fork's log starts from the inherited state, so replaying it on an empty one would lose that.
func TestForkWithoutItsInitialStateIsCorrupt(t *testing.T) {
	c, inherited := startParent(t, 1, 3)
	c.waitUntil("the fork is acknowledged", c.proposeFork)
	c.requireValues(forkID, inherited, nodeA, nodeB, nodeC)
	_, machine := c.findReplica(nodeA, forkID)
	c.stopNode(nodeA)
	c.requireNoError(c.nodes[nodeA].disk.Remove(machine.path))
	if err := c.tryStartNode(nodeA); !errors.Is(err, ErrCorrupt) {
		t.Fatalf("Open returned %v, expected ErrCorrupt", err)
	}
}

func TestGroupIsNotCreatedOnLaterState(t *testing.T) {
	c, inherited := startParent(t, 1, 3)
	machine, err := openTestMachine(c.nodes[nodeA].disk, forkID)
	c.requireNoError(err)
	c.requireNoError(machine.replaceState(bootstrapIndex+1, inherited))
	parent, _ := c.findReplica(nodeA, parentID)
	fork := Fork{ID: forkID, Index: 2, Voters: parent.GetForkFounders().Voters, HasState: true}
	if err := c.getHost(nodeA).createFork(fork, forkParent{memberID: fork.Voters[0]}); !errors.Is(err, ErrCorrupt) {
		t.Fatalf("createFork returned %v, expected ErrCorrupt", err)
	}
}
