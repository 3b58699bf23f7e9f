package changelog

import (
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/genswitch/genswitch/internal/base/apierror"
	"github.com/genswitch/genswitch/internal/base/pb"
	"github.com/genswitch/genswitch/internal/load/diskspace"
)

// startSizedCluster returns three voters, and the free space that each reports.
func startSizedCluster(t *testing.T) (*testCluster, *[3]atomic.Uint64) {
	t.Parallel()
	var availableBytes [3]atomic.Uint64
	byAddress := map[string]*atomic.Uint64{}
	for i := range availableBytes {
		availableBytes[i].Store(5 << 30)
		byAddress[fmt.Sprint("node-", i)] = &availableBytes[i]
	}
	c := startCluster(t, 1, 3, 3, 1, func(config *Config) { config.FS = sizedFS{config.FS, byAddress[config.Address]} })
	c.setPlacement(nodeA, nodeB, nodeC)
	c.waitUntilPlaced(nodeA, nodeB, nodeC)
	return c, &availableBytes
}

type sizedMachine struct {
	StateMachine
	storedBytes int64
}

func (m sizedMachine) MeasureStoredBytes(context.Context) (int64, error) { return m.storedBytes, nil }

func TestSnapshotIsRefusedUnlessItsRestoreFits(t *testing.T) {
	t.Parallel()
	const snapshotBytes = 3 * snapshotSyncBytes
	for storedBytes, isRefused := range map[int64]bool{0: true, snapshotBytes: false} {
		var availableBytes atomic.Uint64
		availableBytes.Store(300 << 20)
		host := startCluster(t, 1, 1, 1, 1, func(config *Config) {
			open := config.OpenStateMachine
			config.FS, config.OpenStateMachine = sizedFS{config.FS, &availableBytes}, func(id GroupID) (StateMachine, error) {
				machine, err := open(id)
				return sizedMachine{machine, storedBytes}, err
			}
		}).getHost(nodeA)
		// Other snapshots leave 12 MiB above half of the reserve.
		require.NoError(t, host.restoreSpace.ClaimSpace(160<<20, diskspace.Usage.AllowsReplication))
		sentBytes := 0
		err := host.GetGroup(1).snapshots.receiveSnapshot(&pb.RaftSnapshotHeader{LeaderTerm: math.MaxUint64}, fakeSnapshotStream(func() ([]byte, error) {
			if sentBytes += snapshotChunkBytes; sentBytes > snapshotBytes {
				return nil, errLinkDown
			}
			return make([]byte, snapshotChunkBytes), nil
		}))
		require.Equal(t, [2]bool{isRefused, !isRefused}, [2]bool{apierror.HasCode(err, apierror.Overloaded), errors.Is(err, errLinkDown)}, err)
		require.NoError(t, host.restoreSpace.ClaimSpace(11<<20, diskspace.Usage.AllowsReplication), "the transfer has kept its claim")
	}
}

func TestSplitIsRefusedOnFullDisks(t *testing.T) {
	c, availableBytes := startSizedCluster(t)
	for i := range availableBytes {
		availableBytes[i].Store(0)
	}
	c.waitUntil("the split is refused", func() bool {
		group := c.getHost(c.waitForLeader(1)).GetGroup(1)
		_, err := group.ProposeSplit(t.Context(), encodeValue(0, 0), group.GetInitialMembers())
		return apierror.HasCode(err, apierror.Overloaded)
	})
}

func TestReplicaWithoutSpaceForItsSnapshotIsSuspended(t *testing.T) {
	c, availableBytes := startSizedCluster(t)
	values := c.requireValues(1, c.appendValues(1, 3, 0), nodeA, nodeB, nodeC)
	host := c.getHost(nodeC)
	full := host.GetGroup(1)
	availableBytes[nodeC].Store(200 << 20)
	c.waitUntil("the node is under its reserve", func() bool { return host.space.getSpaceLevel() == diskspace.LevelUrgent })
	refuseSnapshot := func(lastIndex uint64) {
		header := &pb.RaftSnapshotHeader{LeaderTerm: math.MaxUint64, LastIndex: lastIndex}
		err := full.snapshots.receiveSnapshot(header, fakeSnapshotStream(func() ([]byte, error) { return make([]byte, snapshotChunkBytes), nil }))
		require.True(t, apierror.HasCode(err, apierror.Overloaded), err)
	}
	refuseSnapshot(full.GetStatus().CommitIndex + 1)
	c.requireValues(1, c.appendValues(1, 1, 0), nodeC)
	require.False(t, full.LacksSpace(), "the log has passed the index of the refused snapshot")

	c.dropMessages(func(path link, body *pb.RaftProtocolMessage) bool {
		return path.to == c.nodes[nodeC].address && body.GetType() == int32(raftpb.MsgApp)
	})
	values = append(values, c.appendValues(1, 1, 0)...)
	refuseSnapshot(math.MaxUint64)
	require.True(t, full.LacksSpace())
	c.waitUntil("the replica is suspended", full.IsSuspended)
	c.network.filterMessage.Store(nil)
	availableBytes[nodeC].Store(5 << 30)
	c.waitUntilPlaced(nodeA, nodeB, nodeC)
	c.requireValues(1, values, nodeA, nodeB, nodeC)
}

func TestPermissionChangesLeaveTheSpaceThatIsReservedForErasures(t *testing.T) {
	const reservedBytes = 32 << 20
	c, availableBytes := startSizedCluster(t)
	waitForLeaderState := func(description string, isReached func(leader *Group) bool) {
		c.waitUntil(description, func() bool { return isReached(c.getHost(c.waitForLeader(1)).GetGroup(1)) })
	}
	for i := range availableBytes {
		availableBytes[i].Store(reservedBytes)
	}
	c.getHost(nodeB).ReserveSpaceForErasures(reservedBytes)
	c.getHost(nodeC).ReserveSpaceForErasures(reservedBytes)
	waitForLeaderState("permission changes are refused", func(leader *Group) bool {
		return apierror.HasCode(leader.CheckPermissionSpace(), apierror.Overloaded)
	})
	waitForLeaderState("an entry without that check is applied", func(leader *Group) bool {
		_, err := leader.Propose(t.Context(), encodeValue(c.lastValue.Add(1), 0), ClassUrgent)
		return err == nil
	})

	availableBytes[nodeB].Store(reservedBytes + 1)
	full := c.getHost(nodeC).GetGroup(1).memberID
	waitForLeaderState("permission changes pass without the full replica", func(leader *Group) (isSuspended bool) {
		leader.update(func() {
			leader.quiescence.wakeAllReplicas()
			isSuspended = leader.memberID != full && leader.space.isReplicationSuspended(leader.getPeer(full))
		})
		return isSuspended && leader.CheckPermissionSpace() == nil
	})
}

func TestLeaderWithSpaceOnlyForErasuresRefusesPermissionChangesAndYields(t *testing.T) {
	const reservedBytes = 32 << 20
	c, availableBytes := startSizedCluster(t)
	for i := range availableBytes {
		availableBytes[i].Store(reservedBytes)
	}
	c.waitUntil("all disks are low", func() bool {
		return !slices.ContainsFunc([]int{nodeA, nodeB, nodeC}, func(nodeIndex int) bool {
			return c.getHost(nodeIndex).space.getSpaceLevel() != diskspace.LevelExhausted
		})
	})
	fullIndex := c.waitForLeader(1)
	full := c.getHost(fullIndex).GetGroup(1)
	full.host.ReserveSpaceForErasures(reservedBytes)
	c.waitUntil("another voter leads", func() bool {
		full.WakeReplicas()
		before, level := full.GetStatus(), full.host.space.getSpaceLevel()
		if err, after := full.CheckPermissionSpace(), full.GetStatus(); level == diskspace.LevelErasures && before.IsLeader && after.IsLeader && before.Term == after.Term {
			require.Error(t, err)
		}
		return c.waitForLeader(1) != fullIndex
	})
}

func TestFullLeaderAsksForRetryOfPermissionChangesWhileMajorityHasSpace(t *testing.T) {
	const reservedBytes = 32 << 20
	c, availableBytes := startSizedCluster(t)
	c.dropMessages(func(_ link, body *pb.RaftProtocolMessage) bool { return body.GetType() == int32(raftpb.MsgTimeoutNow) })
	c.waitUntil("the full leader returns ReplicaNotReady", func() bool {
		leaderIndex := c.waitForLeader(1)
		for nodeIndex := range availableBytes {
			availableBytes[nodeIndex].Store(5 << 30)
		}
		availableBytes[leaderIndex].Store(reservedBytes)
		leader := c.getHost(leaderIndex).GetGroup(1)
		leader.host.ReserveSpaceForErasures(reservedBytes)
		leader.WakeReplicas()
		return apierror.HasCode(leader.CheckPermissionSpace(), apierror.ReplicaNotReady)
	})
}
