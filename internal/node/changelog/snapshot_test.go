package changelog

import (
	"testing"

	"github.com/genswitch/genswitch/internal/base/pb"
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
		recipient.update(func() { isStarted = recipient.incomingSnapshot != nil })
		return isStarted
	})

	c.startNode(successorIndex)
	c.requireValues(1, append(acknowledged, c.appendValues(1, 1, 0)...), nodeC)
}
