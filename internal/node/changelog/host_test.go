package changelog

import (
	"context"
	"errors"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/genswitch/genswitch/internal/base/apierror"
	"github.com/genswitch/genswitch/internal/base/pb"
	"github.com/genswitch/genswitch/internal/node/changelog/wal"
)

func TestFollowerNamesLeaderAndAppliesLargestEntry(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1, 3, 3, 1, func(config *Config) { config.SegmentBytes, config.Timing = 0, nil })
	const value = 1 << 40
	c.waitUntil("the entry is acknowledged", func() bool {
		group, _ := c.findReplica(c.waitForLeader(1), 1)
		_, err := group.Propose(context.Background(), encodeValue(value, 10<<20), ClassBulk)
		return err == nil
	})
	c.requireValues(1, []uint64{value}, nodeA, nodeB, nodeC)
	c.waitUntil("a follower names the leader", func() bool {
		leader := c.waitForLeader(1)
		_, _, err := c.proposeValue((leader+1)%3, 1, 0)
		return apierror.HasCode(err, apierror.NotLeader) && NodeID(apierror.Convert(err).LeaderNodeID) == c.nodes[leader].id
	})
}

func TestBootstrapIsIdempotent(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1, 2, 1, 1, nil)
	groups := map[GroupID][]NodeID{1: c.collectNodeIDs(nodeA)}
	acknowledged := c.appendValues(1, 3, 0)
	c.requireNoError(c.getHost(nodeA).Bootstrap(groups))
	c.setPlacement(nodeB)
	c.waitUntilPlaced(nodeB)
	// A crash before the tombstone's sync would undo the removal.
	<-c.getHost(nodeA).appendRecords()
	c.stopNode(nodeA)
	c.startNode(nodeA)
	c.requireNoError(c.getHost(nodeA).Bootstrap(groups))
	if c.getHost(nodeA).GetGroup(1) != nil {
		t.Error("Bootstrap created a removed replica again")
	}
	c.requireValues(1, acknowledged, nodeB)
}

func TestIsolatedLeaderServesNothing(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1, 3, 3, 1, nil)
	acknowledged := c.appendValues(1, 1, 0)
	leader := c.waitForLeader(1)
	c.setIsolated(leader, true)
	// The calls have no deadline, so they must end by themselves.
	group, _ := c.findReplica(leader, 1)
	if _, err := group.Propose(context.Background(), encodeValue(0, 0), ClassUrgent); err == nil {
		t.Error("an isolated leader acknowledged a proposal")
	}
	if err := group.WaitForReadBarrier(context.Background()); !apierror.HasCode(err, apierror.ReplicaNotReady) {
		t.Errorf("barrier error is %v, expected ReplicaNotReady", err)
	}
	acknowledged = append(acknowledged, c.appendValues(1, 1, 0)...)
	c.setIsolated(leader, false)
	c.requireValues(1, acknowledged, leader)
}

func TestLeaderAndOneFollowerServeOnlyAsMajority(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1, 5, 5, 1, nil)
	acknowledged := c.appendValues(1, 1, 0)
	leader := c.waitForLeader(1)
	c.stopNode((leader+3)%5, (leader+4)%5)
	c.setIsolated((leader+2)%5, true)
	c.requireNoService(1, leader, (leader+1)%5)
	c.setIsolated((leader+2)%5, false)
	c.requireValues(1, acknowledged, leader, (leader+1)%5)
}

func (c *testCluster) countSegments(nodeIndex int) int {
	first, last := c.getHost(nodeIndex).wal.GetSegmentRange()
	return int(last-first) + 1
}

func TestIdleAndStalledGroupsRetainNoSegment(t *testing.T) {
	t.Parallel()
	const busyGroup, idleGroup, stalledGroup = 1, 2, 3
	c := startCluster(t, 1, 3, 3, 3, nil)
	idleValues := c.appendValues(idleGroup, 3, 0)
	c.requireValues(stalledGroup, nil, nodeB)
	c.stopNode(nodeC)
	_, stalledMachine := c.findReplica(nodeB, stalledGroup)
	c.setPlacement(nodeA, nodeB, nodeC)
	stalledValues := func() []uint64 {
		stalledMachine.applyGate.Lock()
		defer stalledMachine.applyGate.Unlock()
		var values []uint64
		c.waitUntil("B's log holds an entry that it cannot apply", func() bool {
			if value, _, err := c.proposeValue(c.waitForLeader(stalledGroup), stalledGroup, 0); err == nil {
				values = append(values, value)
			}
			status := c.getStatus(nodeB, stalledGroup)
			return status.CommitIndex > status.AppliedIndex
		})
		c.appendValues(busyGroup, 400, 1<<10)
		c.waitUntil("the logs are compacted", func() bool { return c.countSegments(nodeA) <= 4 && c.countSegments(nodeB) <= 4 })
		return values
	}()
	c.cutPower(nodeA, nodeB)
	c.startNode(nodeA, nodeB, nodeC)
	c.requireValues(idleGroup, idleValues, nodeA, nodeB, nodeC)
	c.requireValues(stalledGroup, stalledValues, nodeA, nodeB, nodeC)
	if values := c.requireValues(busyGroup, nil, nodeC); len(values) < 400 {
		t.Errorf("C has %d values, expected at least 400", len(values))
	}
	if _, machine := c.findReplica(nodeC, busyGroup); machine.getRestoreCount() == 0 {
		t.Error("C caught up without a snapshot, so the log was not truncated")
	}
}

func TestInterruptedRestoreIsRepeated(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1, 2, 1, 1, nil)
	acknowledged := c.appendValues(1, 10, 0)
	process := c.nodes[nodeB].process.Load()
	var createCount atomic.Int32
	process.isFailureExpected.Store(true)
	process.onDiskOperation.Store(new(errorfs.InjectorFunc(func(operation errorfs.Op) error {
		// The first file holds half of the snapshot.
		if operation.Kind == errorfs.OpCreate && strings.HasPrefix(operation.Path, "/group") && createCount.Add(1) > 1 {
			return errorfs.ErrInjected
		}
		return nil
	})))
	c.setPlacement(nodeA, nodeB)
	c.waitUntil("the restore fails", func() bool { return len(process.failures) > 0 })
	c.stopNode(nodeB)
	interrupted := c.copyDisk(nodeB)

	names, err := c.nodes[nodeB].disk.List("/log")
	c.requireNoError(err)
	c.damageFile(nodeB, names[slices.IndexFunc(names, func(name string) bool { return strings.HasSuffix(name, snapshotSuffix) })], 20)
	if err := c.tryStartNode(nodeB); !errors.Is(err, ErrCorrupt) {
		t.Fatalf("error with a damaged snapshot is %v, expected ErrCorrupt", err)
	}
	c.nodes[nodeB].disk = interrupted
	c.startNode(nodeB)
	c.requireValues(1, acknowledged, nodeB)
}

func (c *testCluster) damageFile(nodeIndex int, name string, offset int64) {
	file, err := c.nodes[nodeIndex].disk.OpenReadWrite("/log/"+name, vfs.WriteCategoryUnspecified)
	c.requireNoError(err)
	_, err = file.WriteAt([]byte("damage"), offset)
	c.requireNoError(errors.Join(err, file.Close()))
}

func TestDamagedEntryStopsHostAndFailsOpen(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1, 1, 1, 1, nil)
	c.appendValues(1, 3, 0)
	process := c.nodes[nodeA].process.Load()
	process.isFailureExpected.Store(true)
	group, _ := c.findReplica(nodeA, 1)
	group.update(func() {
		c.damageFile(nodeA, "0000000000000001.wal", group.log.getSlot(3).location.Offset)
		group.log.readEntry(3)
	})
	if err := <-process.failures; !errors.Is(err, ErrCorrupt) {
		t.Errorf("fatal error is %v, expected ErrCorrupt", err)
	}
	c.stopNode(nodeA)
	if err := c.tryStartNode(nodeA); !errors.Is(err, ErrCorrupt) {
		t.Errorf("error of Open is %v, expected ErrCorrupt", err)
	}
}

func TestOverloadRefusesClassesInOrder(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1, 1, 1, 1, func(config *Config) { config.GroupBacklogBytes = 10 << 10 })
	group, machine := c.findReplica(nodeA, 1)
	// appendValues repeats a proposal that has timed out, and both are then applied.
	appendOneValue := func() {
		c.waitUntil("the value is acknowledged", func() bool {
			_, err := group.Propose(t.Context(), encodeValue(0, 0), ClassEdit)
			return err == nil
		})
	}
	appendOneValue()
	machine.applyGate.Lock()
	// With a canceled context, an admitted proposal returns Unavailable at once.
	canceled, cancel := context.WithCancel(context.Background())
	cancel()
	var counts []int
	for _, class := range []Class{ClassBulk, ClassEdit, ClassUrgent} {
		count := 0
		for ; count < 100; count++ {
			if _, err := group.Propose(canceled, encodeValue(0, 1<<10-entryOverheadBytes), class); apierror.HasCode(err, apierror.Overloaded) {
				break
			}
		}
		counts = append(counts, count)
	}
	_, err := group.Propose(context.Background(), encodeValue(0, 0), ClassBulk)
	machine.applyGate.Unlock()
	if expected := []int{10, 20, 10}; !slices.Equal(counts, expected) || !apierror.HasCode(err, apierror.Overloaded) {
		t.Errorf("admitted %v and then returned %v, expected %v and Overloaded", counts, err, expected)
	}
	appendOneValue()
	if values := c.requireValues(1, nil, nodeA); len(values) != 42 {
		t.Errorf("applied %d values, expected the 42 admitted ones", len(values))
	}
}

func TestProposalDoesNotOvertakeAWaiterOfItsClass(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1, 1, 1, 1, func(*Config) {})
	c.appendValues(1, 1, 0)
	group, _ := c.findReplica(nodeA, 1)
	group.proposals.admissionLocks[ClassEdit] <- struct{}{}
	_, behindErr := group.Propose(t.Context(), encodeValue(0, 0), ClassEdit)
	_, urgentErr := group.Propose(t.Context(), encodeValue(0, 0), ClassUrgent)
	<-group.proposals.admissionLocks[ClassEdit]
	_, laterErr := group.Propose(t.Context(), encodeValue(0, 0), ClassEdit)
	if !apierror.HasCode(behindErr, apierror.Overloaded) || urgentErr != nil || laterErr != nil {
		t.Errorf("errors are %v, %v and %v, expected only the first, Overloaded", behindErr, urgentErr, laterErr)
	}
}

// sizedFS reports a given amount of free space.
type sizedFS struct {
	vfs.FS
	availableBytes *atomic.Uint64
}

func (f sizedFS) GetDiskUsage(string) (vfs.DiskUsage, error) {
	return vfs.DiskUsage{AvailBytes: f.availableBytes.Load(), TotalBytes: 10 << 30}, nil
}

func TestFullFollowerDisksRefuseClassesInOrder(t *testing.T) {
	t.Parallel()
	var availableBytes atomic.Uint64
	c := startCluster(t, 1, 3, 3, 1, func(config *Config) {
		if config.Address != "node-0" {
			config.FS = sizedFS{config.FS, &availableBytes}
		}
	})
	c.setPlacement(nodeA, nodeB, nodeC)
	group, _ := c.findReplica(nodeA, 1)
	for lowestClass, size := range map[Class]uint64{ClassBulk: 5 << 30, ClassEdit: 300 << 20, ClassUrgent: 1 << 20} {
		availableBytes.Store(size)
		c.waitUntil("exactly the lower classes are refused", func() bool {
			for class := range ClassUrgent + 1 {
				_, err := group.Propose(context.Background(), encodeValue(0, 0), class)
				if class < lowestClass && !apierror.HasCode(err, apierror.Overloaded) || class >= lowestClass && err != nil {
					return false
				}
			}
			return true
		})
	}
}

func TestLeaderWithStalledDiskIsReplaced(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1, 3, 3, 1, nil)
	c.appendValues(1, 1, 0)
	leader := c.waitForLeader(1)
	resumed := make(chan struct{})
	defer close(resumed)
	c.nodes[leader].process.Load().onDiskOperation.Store(new(errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if operation.Kind == errorfs.OpFileSyncData {
			<-resumed
		}
		return nil
	})))
	c.requireValues(1, c.appendValues(1, 3, 0), (leader+1)%3)
}

func TestPlacementMovesReplicasAndLeader(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1, 6, 3, 2, nil)
	acknowledged := c.appendValues(1, 5, 0)
	_, removedMachine := c.findReplica(nodeB, 1)
	c.requireValues(1, acknowledged, nodeB)
	// C misses its removal, and learns of it only after its restart.
	c.stopNode(nodeC)
	for _, placement := range [][]int{{3, 4, 5}, {1, 2, 5}} {
		c.setPlacement(placement...)
		c.waitUntilPlaced(placement...)
		c.waitUntil("the first node leads", func() bool { return c.getStatus(placement[0], 1).IsLeader })
		c.waitUntil("the removed replica is destroyed", func() bool { return len(removedMachine.getValues()) == 0 })
		c.requireValues(1, acknowledged, placement...)
		c.stopNode(nodeC)
		c.startNode(nodeC)
		c.waitUntilPlaced(placement...)
	}
}

func TestOlderPlacementDoesNotUndoNewerOne(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1, 2, 1, 1, nil)
	c.placementVersion = 5
	c.setPlacement(nodeA, nodeB)
	c.waitUntilPlaced(nodeA, nodeB)
	c.stopNode(nodeA, nodeB)
	c.startNode(nodeA, nodeB)
	c.placementVersion = 1
	c.setPlacement(nodeA)
	c.appendValues(1, 1, 0)
	time.Sleep(observationPeriod)
	if status := c.getStatus(nodeA, 1); len(status.Voters) != 2 || status.PlacementVersion != 6 {
		t.Errorf("status is %+v, expected 2 voters at version 6", status)
	}
}

func TestForgottenMemberIsReplaced(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1, 3, 2, 1, nil)
	diskWithoutReplica := c.copyDisk(nodeC)
	c.setPlacement(nodeA, nodeB, nodeC)
	c.waitUntilPlaced(nodeA, nodeB, nodeC)
	forgotten, _ := c.findReplica(nodeC, 1)
	acknowledged := c.appendValues(1, 5, 0)
	c.stopNode(nodeC)
	c.nodes[nodeC].disk = diskWithoutReplica
	c.startNode(nodeC)
	c.waitUntilPlaced(nodeA, nodeB, nodeC)
	c.requireValues(1, acknowledged, nodeC)
	if created, _ := c.findReplica(nodeC, 1); created.memberID == forgotten.memberID {
		t.Errorf("member %x was created twice", created.memberID)
	}
}

// FuzzReplayRecord checks that any two payloads are either replayed or reported as corrupt.
func FuzzReplayRecord(f *testing.F) {
	entry := encodeEntryRecord(1, &raftpb.Entry{Index: new(uint64(2)), Term: new(uint64(1)), Data: []byte("data")})
	state := encodeStateRecord(1, &pb.RaftReplicaState{TruncatedIndex: 1, LastIndex: 2})
	f.Add(slices.Concat(entry.Prefix, entry.Data), slices.Concat(state.Prefix, state.Data))
	f.Fuzz(func(t *testing.T, first, second []byte) {
		replicas := replayedReplicas{}
		errs := []error{replicas.replayRecord(wal.Location{}, first), replicas.replayRecord(wal.Location{}, second)}
		for _, replica := range replicas {
			slots, err := replica.collectSlots()
			if errs = append(errs, err); err == nil && uint64(len(slots)) != replica.state.LastIndex-replica.state.TruncatedIndex {
				t.Errorf("collected %d entries for state %v", len(slots), replica.state)
			}
		}
		for _, err := range errs {
			if err != nil && !errors.Is(err, ErrCorrupt) {
				t.Errorf("error is %v, expected ErrCorrupt", err)
			}
		}
	})
}
