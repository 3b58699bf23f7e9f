package node

import (
	"context"
	"errors"
	"os"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/genswitch/genswitch/internal/base/keyspace"
	"github.com/genswitch/genswitch/internal/base/pb"
	"github.com/genswitch/genswitch/internal/cluster/clustermap"
	"github.com/genswitch/genswitch/internal/cluster/dispatch"
	"github.com/genswitch/genswitch/internal/cluster/transport"
	"github.com/genswitch/genswitch/internal/node/control"
)

// deleteDocuments writes tombstones across the test organization's range, and returns the outcomes.
func (c *testCluster) deleteDocuments(version int64) (outcomes []pb.Outcome) {
	for _, id := range "abcdefghijklmnop" {
		operation := &pb.Operation{Kind: pb.OperationKind_OPERATION_KIND_DELETE, Org: testOrg, Id: string(id), Version: version}
		c.waitUntil(func() error {
			partition := c.watcher.GetMap().FindPartition(keyspace.GetOperationKey(operation)).ID
			response, err := dispatch.CallLeader(c.t.Context(), c.dispatcher, partition, transport.InteractiveTraffic,
				func(ctx context.Context, client pb.DataClient) (*pb.WriteResponse, error) {
					return client.Write(ctx, &pb.WriteRequest{PartitionId: uint32(partition), Operations: []*pb.Operation{operation}})
				})
			if err == nil {
				outcomes = append(outcomes, response.Results[0].Outcome)
			}
			return err
		})
	}
	return slices.Compact(outcomes)
}

func TestRecoveryRepeatsSplitThatReachableNodeMissed(t *testing.T) {
	c := startCluster(t, 3)
	c.deleteDocuments(2)
	c.checkReplicas()
	restoreDisk := c.copyDisks(c.nodes[0])
	groupCount := c.groupCount
	c.splitTestOrg()
	c.waitUntilPartitionCount(3)
	stopNodes(c.nodes[1:]...)
	restoreDisk()
	c.waitUntil(func() error {
		current, err := fetchClusterMap(t.Context(), c.pool, c.addresses[:1])
		if err == nil && len(current.Partitions) != 3 {
			return errors.New("the reachable node has not got the newer map")
		}
		return err
	})
	require.Contains(t, c.recoverWithout(c.nodes[1:]...).String(), "before its split")
	require.Len(t, c.watcher.GetMap().Partitions, 3)
	require.Equal(t, []pb.Outcome{pb.Outcome_OUTCOME_SUPERSEDED}, c.deleteDocuments(1))
	c.groupCount = groupCount
	c.checkReplicas()
}

func TestRecoveryContinuesFromReplicaThatHasNotAppliedItsFirstRecord(t *testing.T) {
	t.Parallel()
	c := startNodes(t, 3)
	c.initializeCluster()
	c.waitUntilHealthy(0)
	survivor := c.nodes[0]
	c.waitForReplicaCount(2, survivor)
	// A copy of a running node lacks what its store has not flushed, and the commit index of its last entries.
	restoreDisk := survivor.copyData()
	c.splitOrg(testOrg, 2)
	c.waitUntilPartitionCount(3)
	stopNodes(c.nodes...)
	require.NoError(t, os.RemoveAll(survivor.MarkDirectory))
	survivor.restartWith(restoreDisk)
	c.waitUntilAnswering(survivor)
	require.Contains(t, c.recoverWithout(c.nodes[1:]...).String(), "before its split")
	c.checkReplicas()
}

func TestRecoveryReachesChildThatReachableNodeCreatesLater(t *testing.T) {
	c := startCluster(t, 3)
	lost, rebooted := c.nodes[1], c.nodes[2]
	rebooted.stopNode()
	require.NoError(t, os.RemoveAll(rebooted.MarkDirectory))
	c.requestSplit()
	c.deleteDocuments(2)
	lost.stopNode()
	rebooted.startNode()
	c.waitUntilAnswering(rebooted)
	c.recoverWithout(lost)
	require.Equal(t, []pb.Outcome{pb.Outcome_OUTCOME_SUPERSEDED}, c.deleteDocuments(1))
}

func (c *testCluster) waitUntilPartitionCount(count int) {
	c.waitUntil(func() error {
		if len(c.watcher.GetMap().Partitions) != count {
			return errors.New("the map lacks the split")
		}
		return nil
	})
}

// newSurveyOfRanges has a map of four partitions. Each key of lastCoveredIDs survives, with the keys up to that partition's.
func newSurveyOfRanges(t *testing.T, lastCoveredIDs map[uint32]uint32) *recoverySurvey {
	encoded, err := control.BuildFirstMap([]*pb.NodeInfo{{Id: 1}}, control.Layout{PartitionCount: 4})
	require.NoError(t, err)
	current, err := clustermap.Decode(encoded)
	require.NoError(t, err)
	const member = 1 << 24
	node := &pb.InspectNodeResponse{Partitions: map[uint32]*pb.InspectedPartition{}}
	for id := range uint32(5) {
		// The other partitions have an empty replica.
		report := &pb.RaftReplicaReport{GroupId: id, MemberId: member, Membership: &pb.RaftMembership{Voters: []uint64{member}}, IsProven: true}
		if node.Replicas = append(node.Replicas, report); id == 0 || lastCoveredIDs[id] != 0 {
			report.LastIndex = 1
		}
		if last := lastCoveredIDs[id]; last != 0 {
			node.Partitions[id] = &pb.InspectedPartition{Range: &pb.KeyRange{First: encoded.Partitions[id-1].Range.First, Last: encoded.Partitions[last-1].Range.Last}}
		}
	}
	return &recoverySurvey{clusterMap: current, nodes: map[clustermap.NodeID]*reachableNode{1: {InspectNodeResponse: node}}}
}

func TestRecoveryRefusesKeysThatOnlyEmptyReplicaHas(t *testing.T) {
	_, err := planRecovery(newSurveyOfRanges(t, map[uint32]uint32{1: 2, 4: 4}), 1)
	require.ErrorContains(t, err, "no replica of group 3 survives")
}

func TestRecoveryCutsWideReachableNodeFromItsEnd(t *testing.T) {
	for _, test := range []struct {
		lastCoveredIDs map[uint32]uint32
		childID        uint32
		discardsChild  bool
	}{
		{map[uint32]uint32{1: 4}, 4, false},
		{map[uint32]uint32{1: 4, 3: 3}, 4, false},
		{map[uint32]uint32{1: 4, 4: 4}, 4, true},
		{map[uint32]uint32{1: 4, 3: 4}, 3, true},
		{map[uint32]uint32{1: 2, 2: 2, 3: 4}, 2, true},
	} {
		plan, err := planRecovery(newSurveyOfRanges(t, test.lastCoveredIDs), 1)
		require.NoError(t, err)
		split := plan.planSplit(plan.groups[1])
		require.Equal(t, []any{test.childID, test.discardsChild}, []any{split.GetChildId(), split.GetDiscardsChild()}, "%+v", test)
	}
}
