package changelog

import (
	"context"
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/genswitch/genswitch/internal/base/apierror"
	"github.com/genswitch/genswitch/internal/base/pb"
	"github.com/genswitch/genswitch/internal/base/witness"
	"github.com/genswitch/genswitch/internal/node/changelog/raftgroup"
)

var seedCount = flag.Uint64("seeds", 6, "number of seeds that TestRandomFaults runs")

// groupHistory checks that the operations on one group's list are linearizable.
type groupHistory struct {
	t     *testing.T
	mutex sync.Mutex
	// known maps each list index that an operation has shown to its value.
	known map[int]uint64
	// length is the greatest length that a finished operation has shown.
	length             int
	refusedValues      map[uint64]bool
	readCount          int
	witnessedReadCount atomic.Int64
}

func (h *groupHistory) getLength() int {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	return h.length
}

// recordValues records that the list was at least expectedLength long and ended with values.
func (h *groupHistory) recordValues(expectedLength, length int, values []uint64) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if length < expectedLength {
		h.t.Errorf("an operation saw length %d, expected at least %d", length, expectedLength)
	}
	h.length = max(h.length, length)
	for i, value := range values {
		index := length - len(values) + i
		if previous, isKnown := h.known[index]; isKnown && previous != value || h.refusedValues[value] {
			h.t.Errorf("index %d has value %d, which was refused or replaces %d", index, value, previous)
			return
		}
		h.known[index] = value
	}
}

// checkWitnessedReads reads on every node without a barrier, with every other node and every pair of them as its witnesses.
func (h *groupHistory) checkWitnessedReads(c *testCluster, groupID GroupID) {
	expectedLength := h.getLength()
	for nodeIndex := range c.nodes {
		for first := range c.nodes {
			for second := range first + 1 {
				if length, verdict := c.readWithWitnesses(groupID, nodeIndex, first, second); verdict == witness.Valid {
					h.witnessedReadCount.Add(1)
					h.recordValues(expectedLength, min(length, expectedLength), nil)
				}
			}
		}
	}
}

func (h *groupHistory) runClient(ctx context.Context, c *testCluster, groupID GroupID, random *rand.Rand, maxIdleTime time.Duration) {
	for ; ctx.Err() == nil && !h.t.Failed(); time.Sleep(time.Millisecond) {
		if maxIdleTime > 0 {
			time.Sleep(time.Duration(random.Int64N(int64(maxIdleTime))))
		}
		h.checkWitnessedReads(c, groupID)
		nodeIndex, expectedLength := random.IntN(len(c.nodes)), h.getLength()
		if random.IntN(4) == 0 {
			if values, isServed := c.readValues(nodeIndex, groupID); isServed {
				h.recordValues(expectedLength, len(values), values)
				h.mutex.Lock()
				h.readCount++
				h.mutex.Unlock()
			}
		} else if value, length, err := c.proposeValue(nodeIndex, groupID, random.IntN(2000)); err == nil {
			h.recordValues(expectedLength+1, length, []uint64{value})
		} else if !apierror.HasCode(err, apierror.Unavailable) {
			h.mutex.Lock()
			h.refusedValues[value] = true
			h.mutex.Unlock()
		}
	}
}

// simulation injects faults that the design tolerates. The seed fixes their sequence, but not the
// scheduling of goroutines.
type simulation struct {
	*testCluster
	placedNodes []int
	// oldDisks holds an earlier copy of the disk of some nodes.
	oldDisks map[int]*vfs.MemFS
}

func (s *simulation) sleepRandomly() {
	for range s.random.IntN(3 * electionTicks) {
		s.announcePlacement()
		time.Sleep(testTickInterval)
	}
}

func (s *simulation) injectFault() {
	nodeIndex, kind := s.random.IntN(len(s.nodes)), s.random.IntN(9)
	s.t.Logf("fault %d on node %d, placement %v", kind, nodeIndex, s.placedNodes)
	switch kind {
	case 0:
		s.stopNode(nodeIndex)
		s.sleepRandomly()
		s.startNode(nodeIndex)
	case 1, 2:
		nodeIndexes := s.random.Perm(len(s.nodes))[:1+s.random.IntN(len(s.nodes))]
		s.cutPower(nodeIndexes...)
		for _, nodeIndex := range nodeIndexes {
			s.startNode(nodeIndex)
			time.Sleep(time.Duration(s.random.IntN(electionTicks)) * testTickInterval)
		}
	case 3:
		s.setIsolated(nodeIndex, true)
		s.sleepRandomly()
		s.sleepRandomly()
		s.setIsolated(nodeIndex, false)
	case 4:
		from, to := s.nodes[nodeIndex].address, s.nodes[s.random.IntN(len(s.nodes))].address
		s.network.setLinkCut(from, to, true)
		s.sleepRandomly()
		s.network.setLinkCut(from, to, false)
	case 5:
		s.placedNodes = s.random.Perm(len(s.nodes))[:3]
		s.setPlacement(s.placedNodes...)
	case 6:
		s.waitUntilPlaced(s.placedNodes...)
		s.stopNode(nodeIndex)
		s.eraseDisk(nodeIndex)
		delete(s.oldDisks, nodeIndex)
		s.startNode(nodeIndex)
		s.setPlacement(s.placedNodes...)
		s.waitUntilPlaced(s.placedNodes...)
	default:
		s.restoreOldDisk()
	}
}

// restoreOldDisk lets two replicas commit alone, stops both, and restarts one with an earlier disk. An
// election between it and the third would lose acknowledged entries.
func (s *simulation) restoreOldDisk() {
	s.waitUntilPlaced(s.placedNodes...)
	order := s.random.Perm(3)
	current, old, isolated := s.placedNodes[order[0]], s.placedNodes[order[1]], s.placedNodes[order[2]]
	disk := s.copyDisk(old)
	if earlier := s.oldDisks[old]; s.random.IntN(2) == 0 && earlier != nil {
		disk = earlier
	}
	s.setIsolated(isolated, true)
	s.appendValues(s.groupIDs[0], 1, 0)
	s.sleepRandomly()
	s.stopNode(current, old)
	s.nodes[old].disk, s.oldDisks[old] = disk, s.copyDisk(old)
	s.setIsolated(isolated, false)
	s.startNode(old)
	s.sleepRandomly()
	s.sleepRandomly()
	s.startNode(current)
	s.waitUntilPlaced(s.placedNodes...)
	for _, groupID := range s.groupIDs {
		s.requireValues(groupID, nil, s.placedNodes...)
	}
}

// injectCopyFault lets an earlier copy of a node meet a lagging voter, or reboots a node beside a stopped one.
func (s *simulation) injectCopyFault() {
	s.reopensFencedNodes.Store(true)
	kind := s.random.IntN(3)
	if kind == 0 {
		s.injectFault()
		return
	}
	s.waitUntilPlaced(s.placedNodes...)
	order := s.random.Perm(3)
	holder, copied, lagging := s.placedNodes[order[0]], s.placedNodes[order[1]], s.placedNodes[order[2]]
	if kind == 1 {
		s.stopNode(lagging)
		s.getHost(copied).DepositShutdownTokens(s.t.Context())
		s.rebootNode(copied)
		s.sleepRandomly()
		s.startNode(lagging)
		return
	}
	formerDisk := s.migrateNode(copied)
	s.waitUntilPlaced(s.placedNodes...)
	s.stopNode(lagging)
	s.appendValues(s.groupIDs[0], 1, 0)
	s.stopNode(holder, copied)
	s.startNode(lagging)
	s.returnToFormerMachine(copied, formerDisk)
	s.requireFailure(copied, ErrFenced)
	s.startNode(copied)
	s.sleepRandomly()
	s.startNode(holder)
	s.waitUntilPlaced(s.placedNodes...)
}

// newMoveEntryMatcher accepts one of the three entries of a move to target: the learner, the joint or the final membership.
func (s *simulation) newMoveEntryMatcher(target, entryKind int) func(*pb.RaftMembership) bool {
	isPromoted := hasVoterOn(s.nodes[target].id)
	return func(membership *pb.RaftMembership) bool {
		return []bool{len(membership.Learners) > 0, raftgroup.IsJoint(membership), isPromoted(membership) && !raftgroup.IsJoint(membership)}[entryKind]
	}
}

// injectMembershipFault moves one replica, and isolates some nodes from a random entry of that change on. Then
// some nodes restart, one of them perhaps with its disk from before the move.
func (s *simulation) injectMembershipFault() {
	s.reopensFencedNodes.Store(true)
	s.waitUntilPlaced(s.placedNodes...)
	order := s.random.Perm(len(s.nodes))
	oldDisk, target := s.copyDisk(order[0]), slices.IndexFunc(order, func(nodeIndex int) bool { return !slices.Contains(s.placedNodes, nodeIndex) })
	entryKind, isolatedNodes := s.random.IntN(3), s.random.Perm(len(s.nodes))[:s.random.IntN(3)]
	hasStarted := s.filterFromMembership(s.newMoveEntryMatcher(order[target], entryKind), s.newIsolatingFilter(isolatedNodes...))
	formerNodes := slices.Clone(s.placedNodes)
	s.placedNodes[s.random.IntN(3)] = order[target]
	s.setPlacement(s.placedNodes...)
	stoppedNodes := order[:s.random.IntN(len(order)+1)]
	s.t.Logf("move from %v to %v: entry %d isolates %v, and %v restart", formerNodes, s.placedNodes, entryKind, isolatedNodes, stoppedNodes)
	s.waitUntil("the membership is proposed", hasStarted)
	s.sleepRandomly()
	isUnaffected := func(nodeIndex int) bool {
		return slices.Contains(formerNodes, nodeIndex) && slices.Contains(s.placedNodes, nodeIndex)
	}
	if !slices.ContainsFunc(isolatedNodes, isUnaffected) {
		for _, groupID := range s.groupIDs {
			s.appendValues(groupID, 1, 0)
		}
	}
	for _, nodeIndex := range stoppedNodes {
		if s.random.IntN(2) == 0 {
			s.getHost(nodeIndex).DepositShutdownTokens(s.t.Context())
		}
		s.stopNode(nodeIndex)
	}
	if len(stoppedNodes) > 0 && s.random.IntN(3) > 0 {
		s.nodes[order[0]].disk = oldDisk
		s.requireNoError(RemoveMark(s.markDirectory, s.nodes[order[0]].id))
	}
	s.network.filterMessage.Store(nil)
	for _, nodeIndex := range stoppedNodes {
		s.startNode(nodeIndex)
		s.sleepRandomly()
	}
	s.waitUntilPlaced(s.placedNodes...)
	for _, groupID := range s.groupIDs {
		s.requireValues(groupID, nil, s.placedNodes...)
	}
}

// runSplitSimulation splits a group while its followers lag, and then truncates, moves and restarts the parent. The
// child copies nothing until the initial voter that proposed it is gone.
func runSplitSimulation(t *testing.T, seed uint64) {
	c, inherited := startParent(t, seed, 5)
	initialVoters := c.random.Perm(3)
	lagging, unapplied := initialVoters[0], initialVoters[1]
	c.stopNode(lagging)
	c.withholdCommitIndex(unapplied)
	c.waitUntil("the split is committed", c.proposeSplit)
	c.stopNode(unapplied, initialVoters[2])
	c.startNode(initialVoters[2])
	c.network.setFilter(func(_ link, message *pb.RaftMessage) bool { return GroupID(message.GroupId) == parentID })
	c.placement = nil
	truncateLogs := func() {
		for nodeIndex := range c.nodes {
			if parent, _ := c.findReplica(nodeIndex, parentID); c.random.IntN(4) > 0 && parent != nil {
				c.truncateAppliedEntries(parent)
			}
		}
	}
	truncateLogs()
	c.startNode(lagging)
	stopped, placedNodes := unapplied, []int{nodeA, nodeB, nodeC}
	for version := range uint64(3) {
		if c.appendValues(parentID, 1, 0); c.random.IntN(2) == 0 {
			placedNodes = slices.DeleteFunc(c.random.Perm(len(c.nodes)), func(nodeIndex int) bool { return nodeIndex == stopped })[:3]
			c.moveParent(version+1, placedNodes...)
		}
		truncateLogs()
		if c.random.IntN(2) == 0 {
			c.requireNoError(RemoveMark(c.markDirectory, c.nodes[stopped].id))
		}
		c.startNode(stopped)
		c.moveParent(version+1, placedNodes...)
		c.requireValues(parentID, nil, placedNodes...)
		stopped = c.random.IntN(len(c.nodes))
		c.stopNode(stopped)
	}
	c.startNode(stopped)
	c.moveParent(3, placedNodes...)
	// A proof needs every initial voter, but no entry of the child may be copied yet.
	c.network.setFilter(func(_ link, message *pb.RaftMessage) bool {
		return GroupID(message.GroupId) == parentID || message.GetProtocol() == nil
	})
	c.waitUntil("every initial voter exists and has its replies", func() bool {
		return !slices.ContainsFunc(initialVoters, func(nodeIndex int) bool {
			status := c.getStatus(nodeIndex, childID)
			return status.ID != childID || len(status.AwaitedNodes) > 0
		})
	})
	c.stopNode(initialVoters[2])
	c.network.filterMessage.Store(nil)
	c.requireValues(childID, inherited, lagging, unapplied)
}

func runSimulation(t *testing.T, seed uint64, maxIdleTime time.Duration, injectFault func(*simulation)) {
	s := &simulation{testCluster: startCluster(t, seed, 4, 3, 2, nil), placedNodes: []int{0, 1, 2}, oldDisks: map[int]*vfs.MemFS{}}
	s.setPlacement(s.placedNodes...)
	s.network.setFaultPercent(s.random.IntN(8))
	ctx, cancel := context.WithCancel(context.Background())
	var clients sync.WaitGroup
	defer clients.Wait()
	defer cancel()
	histories := map[GroupID]*groupHistory{}
	for _, groupID := range s.groupIDs {
		history := &groupHistory{t: t, known: map[int]uint64{}, refusedValues: map[uint64]bool{}}
		histories[groupID] = history
		for range 3 {
			random := rand.New(rand.NewPCG(seed, s.random.Uint64()))
			clients.Go(func() { history.runClient(ctx, s.testCluster, groupID, random, maxIdleTime) })
		}
	}
	for range 12 {
		s.sleepRandomly()
		injectFault(s)
	}
	s.waitUntilPlaced(s.placedNodes...)
	cancel()
	clients.Wait()
	for groupID, history := range histories {
		last := s.appendValues(groupID, 1, 0)
		for _, nodeIndex := range s.placedNodes {
			values := s.requireValues(groupID, last, nodeIndex)
			history.recordValues(history.getLength(), len(values), values)
			if len(slices.Compact(slices.Sorted(slices.Values(values)))) != len(values) {
				t.Errorf("node %d applied a value of group %d twice", nodeIndex, groupID)
			}
		}
		t.Logf("group %d: %d values, %d reads, %d with witnesses", groupID, history.length, history.readCount, history.witnessedReadCount.Load())
	}
}

func TestRandomFaults(t *testing.T) {
	t.Parallel()
	for seed := range *seedCount {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			runSimulation(t, seed, 0, (*simulation).injectFault)
		})
		t.Run(fmt.Sprint("copies/seed=", seed), func(t *testing.T) {
			t.Parallel()
			runSimulation(t, seed, 0, (*simulation).injectCopyFault)
		})
		t.Run(fmt.Sprint("memberships/seed=", seed), func(t *testing.T) {
			t.Parallel()
			runSimulation(t, seed, 0, (*simulation).injectMembershipFault)
		})
		t.Run(fmt.Sprint("stops/seed=", seed), func(t *testing.T) {
			t.Parallel()
			runSimulation(t, seed, 0, (*simulation).injectPlannedStop)
		})
		t.Run(fmt.Sprint("splits/seed=", seed), func(t *testing.T) { runSplitSimulation(t, seed) })
		// Between the requests of these clients, groups quiesce.
		t.Run(fmt.Sprint("idle/seed=", seed), func(t *testing.T) {
			t.Parallel()
			runSimulation(t, seed, 8*electionTicks*testTickInterval, (*simulation).injectFault)
		})
	}
}
