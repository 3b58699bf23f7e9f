package changelog

import (
	"context"
	"errors"
	"math"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/genswitch/genswitch/internal/base/pb"
	"github.com/genswitch/genswitch/internal/node/changelog/timing"
	"github.com/genswitch/genswitch/internal/testing/fakeclock"
)

// A paused process neither sends nor closes its stream, and its kernel keeps the connection alive.
func TestSnapshotOfPausedLeaderDoesNotBlockItsSuccessor(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1, 3, 3, 1, nil)
	c.waitUntilPlaced(nodeA, nodeB, nodeC)
	c.stopNode(nodeC)
	var acknowledged []uint64
	c.waitUntil("both logs have released the entries that the stopped node needs", func() bool {
		acknowledged = append(acknowledged, c.appendValues(1, 10, 4<<10)...)
		isReleased := true
		for _, nodeIndex := range []int{nodeA, nodeB} {
			group, _ := c.findReplica(nodeIndex, 1)
			group.update(func() { isReleased = isReleased && group.state.TruncatedIndex > 20 })
		}
		return isReleased
	})
	leaderIndex := c.waitForLeader(1)
	successorIndex := nodeA + nodeB - leaderIndex
	leader, _ := c.findReplica(leaderIndex, 1)
	header := &pb.RaftSnapshotHeader{
		Envelope: &pb.RaftEnvelope{Sender: c.getHost(leaderIndex).describeIncarnation(), RecipientNodeId: uint64(c.nodes[nodeC].id)},
		GroupId:  1, FromMemberId: uint64(leader.memberID), LeaderTerm: leader.GetStatus().Term,
	}
	c.stopNode(leaderIndex, successorIndex)
	c.startNode(nodeC)
	recipient, _ := c.findReplica(nodeC, 1)
	header.ToMemberId = uint64(recipient.memberID)

	connection, err := c.network.dialAddress(link{"paused", c.nodes[nodeC].address})
	c.requireNoError(err)
	stream, err := pb.NewRaftClient(connection).InstallSnapshot(t.Context())
	c.requireNoError(err)
	c.requireNoError(stream.Send(&pb.RaftSnapshotChunk{Header: header}))
	c.waitUntil("the transfer has started", func() (isStarted bool) {
		recipient.update(func() { isStarted = recipient.snapshots.incoming != nil })
		return isStarted
	})

	c.startNode(successorIndex)
	c.requireValues(1, append(acknowledged, c.appendValues(1, 1, 0)...), nodeC)
}

func TestRecipientEndsStalledSnapshot(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1, 1, 1, 1, func(config *Config) { config.Timing = timing.New(time.Millisecond, heartbeatTicks, electionTicks) })
	ctx, cancel := context.WithTimeout(t.Context(), testTimeout)
	defer cancel()
	err := c.getHost(nodeA).GetGroup(1).snapshots.receiveSnapshot(&pb.RaftSnapshotHeader{LeaderTerm: math.MaxUint64}, fakeSnapshotStream(func() ([]byte, error) {
		<-ctx.Done()
		return nil, errLinkDown
	}))
	if !errors.Is(err, context.DeadlineExceeded) {
		t.Fatalf("receiveSnapshot returned %v, expected a timeout", err)
	}
}

func TestInterruptedSnapshotEndsItsStream(t *testing.T) {
	runWithQuiescentCluster(t, 3, 1, func(t *testing.T, c *testCluster) {
		c.requireValues(1, c.appendValues(1, 1, 0), nodeA, nodeB, nodeC)
		leader, machine := c.findReplica(nodeA, 1)
		for _, isInterrupted := range []bool{false, true} {
			machine.isInterrupting.Store(isInterrupted)
			if err := leader.snapshots.sendSnapshot(c.getHost(nodeB).GetGroup(1).memberID, &snapshotProgress{}); (err != nil) != isInterrupted {
				t.Errorf("isInterrupted=%t: sendSnapshot returned %v", isInterrupted, err)
			}
		}
	})
}

// A snapshot that has waited for others is taken after the log has passed the index that Raft asked for.
func TestLeaderRetainsEntriesAfterDelayedSnapshot(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1, 2, 1, 1, nil)
	c.addLearner(nodeB)
	leader, learner := c.getHost(nodeA).GetGroup(1), c.getHost(nodeB).GetGroup(1).memberID
	c.stopNode(nodeB)
	for range maxOutgoingSnapshots {
		leader.host.outgoingSnapshots <- struct{}{}
	}
	c.appendValues(1, 3, 0)
	c.truncateAppliedEntries(leader)
	header := &pb.RaftSnapshotHeader{ToMemberId: uint64(learner)}
	_, err := leader.snapshots.captureSnapshot(header)
	c.requireNoError(err)
	c.appendValues(1, 3, 0)
	leader.update(func() {
		leader.getPeer(learner).contactTick = leader.tick
		if index, _ := leader.planTruncation(math.MaxInt32, retainForFollowers); index > header.LastIndex {
			t.Errorf("the leader would truncate up to %d, past its snapshot at %d", index, header.LastIndex)
		}
	})
}

// startSlowSnapshot returns once nodeC has received a quarter of a snapshot that takes 16 s.
func startSlowSnapshot(t *testing.T) (c *testCluster, leader *Group, progress *snapshotProgress) {
	const snapshotBytes = 16 * snapshotChunkBytes
	c = startCluster(t, 1, 3, 3, 1, func(config *Config) { config.SnapshotBytesPerSecond = snapshotChunkBytes })
	c.waitUntilPlaced(nodeA, nodeB, nodeC)
	c.stopNode(nodeC)
	c.requireValues(1, c.appendValues(1, 3, 0), nodeA, nodeB)
	for _, nodeIndex := range []int{nodeA, nodeB} {
		group, machine := c.findReplica(nodeIndex, 1)
		machine.mutex.Lock()
		machine.values = append(make([]uint64, snapshotBytes/8), machine.values...)
		machine.mutex.Unlock()
		c.truncateAppliedEntries(group)
	}
	c.startNode(nodeC)
	leader, _ = c.findReplica(c.waitForLeader(1), 1)
	recipient, _ := c.findReplica(nodeC, 1)
	leader.update(func() { progress = &leader.getPeer(recipient.memberID).snapshotProgress })
	c.waitUntil("a quarter of the snapshot is sent", func() bool { return progress.sentBytes.Load() >= snapshotBytes/4 })
	return c, leader, progress
}

func TestLeaderFinishesSnapshotBeforeItReturnsLeadership(t *testing.T) {
	fakeclock.RunTest(t, func(t *testing.T) {
		c, _, _ := startSlowSnapshot(t)
		leaderIndex := c.waitForLeader(1)
		preferredIndex := nodeA + nodeB - leaderIndex
		c.setPlacement(preferredIndex, leaderIndex, nodeC)
		c.waitUntil("the preferred leader leads", func() bool { return c.getStatus(preferredIndex, 1).IsLeader })
		_, machine := c.findReplica(nodeC, 1)
		require.NotZero(t, machine.getRestoreCount())
	})
}

func TestRecipientNeedsOneSnapshotAlthoughTheLogPassesItsLimitMeanwhile(t *testing.T) {
	fakeclock.RunTest(t, func(t *testing.T) {
		c, leader, progress := startSlowSnapshot(t)
		recipient, machine := c.findReplica(nodeC, 1)
		c.appendValues(1, 100, 4<<10)
		leader.host.compactor.compactLog()
		require.Zero(t, machine.getRestoreCount(), "the transfer has ended before the writes")
		lastIndex := leader.GetStatus().AppliedIndex
		c.waitUntil("the recipient has caught up", func() bool { return recipient.GetStatus().AppliedIndex >= lastIndex })
		require.Equal(t, 1, machine.getRestoreCount())
		c.waitUntil("the leader retains nothing for it", func() bool {
			c.appendValues(1, 1, 0)
			return progress.sentBytes.Load() == 0
		})
	})
}

// fakeSnapshotStream returns the data of each chunk.
type fakeSnapshotStream func() ([]byte, error)

func (fakeSnapshotStream) Context() context.Context            { return context.Background() }
func (fakeSnapshotStream) Send(*pb.RaftSnapshotProgress) error { return nil }

func (s fakeSnapshotStream) Recv() (*pb.RaftSnapshotChunk, error) {
	data, err := s()
	return &pb.RaftSnapshotChunk{Data: data}, err
}
