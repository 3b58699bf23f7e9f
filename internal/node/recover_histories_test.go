package node

import (
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/genswitch/genswitch/internal/base/pb"
	"github.com/genswitch/genswitch/internal/cluster/clustermap"
	"github.com/genswitch/genswitch/internal/cluster/transport"
	"github.com/genswitch/genswitch/internal/node/changelog"
)

func TestRecoveryRefusesUntilOneOfTwoHistoriesIsListedAsLost(t *testing.T) {
	c := startCluster(t, 3)
	c.checkReplicas()
	var restorers []func(string) error
	for _, node := range c.nodes {
		node.stopNode()
		restorers = append(restorers, node.copyData())
		node.startNode()
		c.waitUntilHealthy(0)
	}
	added := c.startUnlistedNode()
	addedID := c.findNodeID(added)
	c.waitUntil(func() error {
		if !slices.ContainsFunc(c.watcher.GetMap().Partitions, func(partition *clustermap.Partition) bool { return partition.HasReplica(addedID) }) {
			return errors.New("the added node has no replica")
		}
		return nil
	})
	c.waitUntilHealthy(0)
	lost := c.watcher.GetMap().Encoded
	c.stopWatcher()
	stopNodes(append(slices.Clone(c.nodes), added)...)
	for i, node := range c.nodes {
		require.NoError(t, os.RemoveAll(node.MarkDirectory))
		node.restartWith(restorers[i])
	}
	c.startWatcher()
	c.waitUntilHealthy(0)

	// The added node may not have stored this map, and would then be retired as unknown.
	require.NoError(t, c.watcher.OfferMap(lost))
	for _, address := range c.addresses {
		c.waitUntil(func() error {
			if current, err := clustermap.FetchMap(t.Context(), c.pool, address, nil, 0); current.GetVersion() < lost.Version {
				return errors.Join(err, errors.New("the node lacks the lost map"))
			}
			return nil
		})
	}
	added.startNode()
	c.waitUntilAnswering(added)
	report, err := RecoverCluster(c.newContext(), RecoverConfig{Join: c.addresses, Credentials: c.credentials})
	require.ErrorContains(t, err, "and another on "+added.Advertise)
	require.Nil(t, report)

	added.stopNode()
	require.Len(t, c.recoverWithout(added).AtRisk, 3)
	c.waitUntilHealthy(1)
	c.checkReplicas()
	c.checkRevocation()
	c.waitUntilHealthy(1)
}

func TestRecoveryReplacesVoterWithMembershipOfLostNodes(t *testing.T) {
	c := startCluster(t, 3)
	c.checkReplicas()
	_, err := PreviewRecovery(c.newContext(), c.newRecoverConfig()) // It waits for clustermap.AnnouncementDelay.
	require.NoError(t, err)
	// The replica must be a follower: voters without a leader would adopt its membership.
	groupID := uint32(c.getHomePartition().ID)
	var target transport.Target
	var replica *pb.RaftReplicaReport
	c.waitUntil(func() error {
		survey, err := surveySurvivors(t.Context(), c.pool, c.addresses, nil)
		if err != nil {
			return err
		}
		reports := survey.collectReports()[groupID]
		leaderIndex := slices.IndexFunc(reports, (*pb.RaftReplicaReport).GetIsEstablishedLeader)
		if leaderIndex < 0 {
			return errors.New("the partition has no leader")
		}
		replica = reports[(leaderIndex+1)%len(reports)]
		target = survey.nodes[clustermap.NodeID(changelog.GetMemberNodeID(replica.MemberId))].Target
		return nil
	})
	// The other voters differ from replica.MemberId in the bits of the node ID.
	later := &pb.RaftMembership{Index: 1000, Voters: []uint64{replica.MemberId, replica.MemberId ^ 1<<60, replica.MemberId ^ 1<<61}}
	_, err = transport.Call(c.newContext(), c.pool, target, recoveryCallTimeout, pb.NewNodeClient,
		func(ctx context.Context, client pb.NodeClient) (*pb.RecoverNodeResponse, error) {
			return client.RecoverNode(ctx, &pb.RecoverNodeRequest{RecoveryNumber: 1, Memberships: map[uint32]*pb.RaftMembership{groupID: later}})
		})
	require.NoError(t, err)

	require.Len(t, c.recoverWithout().AtRisk, 3)
	c.waitUntilHealthy(0)
	c.checkReplicas()
	c.checkRevocation()
	c.waitUntilHealthy(0)
}

// checkRevocation removes the membership of the last writeMembership, and checks that no replica resolves it.
func (c *testCluster) checkRevocation() {
	c.t.Helper()
	c.groupCount--
	c.writePermission(&pb.Operation{Kind: pb.OperationKind_OPERATION_KIND_REMOVE_MEMBER, Org: testOrg, Id: fmt.Sprint(c.groupCount), Version: 2, Principal: "user:u"})
	c.readAllReplicas()
}
