package node

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/genswitch/genswitch/internal/base/pb"
	"github.com/genswitch/genswitch/internal/cluster/clustermap"
	"github.com/genswitch/genswitch/internal/cluster/dispatch"
	"github.com/genswitch/genswitch/internal/cluster/transport"
	"github.com/genswitch/genswitch/internal/node/changelog/raftgroup"
)

// startWithTwoHistories returns a cluster whose nodes were restored across a reboot, and the stopped node that had joined after
// their copy. The original history has two more groups of testOrg's user than the copy, and the restored one has one more.
func startWithTwoHistories(t *testing.T) (c *testCluster, added *testNode, lostMap *pb.ClusterMap) {
	c = startCluster(t, 3)
	c.checkReplicas()
	restoreDisks := c.copyDisks(c.nodes...)
	added = c.startUnlistedNode()
	addedID := c.findNodeID(added)
	c.waitUntil(func() error {
		if !c.getHomePartition().HasReplica(addedID) {
			return errors.New("the added node has no replica of the home partition")
		}
		return nil
	})
	c.waitUntilHealthy(0)
	c.writeMembership()
	c.checkReplicas()
	lostMap = c.watcher.GetMap().Encoded
	c.stopWatcher()
	stopNodes(append(slices.Clone(c.nodes), added)...)
	for _, node := range c.nodes {
		require.NoError(t, os.RemoveAll(node.MarkDirectory))
	}
	restoreDisks()
	c.startWatcher()
	c.waitUntilHealthy(0)
	c.groupCount -= 2
	c.checkReplicas()
	return c, added, lostMap
}

// waitUntilAllGroupsHaveStopped includes the groups of which the added node has no replica, since they are on the same old disks.
func (c *testCluster) waitUntilAllGroupsHaveStopped() {
	c.waitUntil(func() error {
		for id, groups := range c.watcher.GetMap().DescribeNodes(c.t.Context(), c.pool) {
			for _, group := range groups {
				if !group.HasConflict && len(group.Voters) > 0 {
					return fmt.Errorf("node %s has not stopped group %d", id, group.Id)
				}
			}
		}
		for _, address := range c.addresses {
			if err := c.readMemberships(address); err == nil || !strings.Contains(err.Error(), "two histories") {
				return fmt.Errorf("node %s has not stopped its replica: %v", address, err)
			}
		}
		return nil
	})
}

func TestFirstRecoveryKeepsOneHistoryAndNamesEveryReplicaThatItDeletes(t *testing.T) {
	for _, choice := range []string{"default", "restored history", "added node is lost"} {
		t.Run(choice, func(t *testing.T) {
			c, added, lostMap := startWithTwoHistories(t)
			// A router that has kept running spreads this map.
			require.NoError(t, c.watcher.OfferMap(lostMap))
			for _, address := range c.addresses {
				c.waitUntil(func() error {
					if current, err := clustermap.FetchMap(t.Context(), c.pool, address, nil, 0); current.GetVersion() < lostMap.Version {
						return errors.Join(err, errors.New("the node lacks the lost map"))
					}
					return nil
				})
			}
			added.startNode()
			c.waitUntilAllGroupsHaveStopped()
			require.Error(t, c.readMemberships(added.Listen))
			require.Contains(t, c.watcher.GetMap().CollectStatus(t.Context(), c.pool).RecoveryCommand, "recover")

			config, deletedAddresses, retiredCount := c.newRecoverConfig(), c.addresses, 0
			switch choice {
			case "default":
				c.groupCount++
			case "restored history":
				config.PreferredAddress, deletedAddresses = c.addresses[0], []string{added.Listen}
			default:
				added.stopNode()
				config, deletedAddresses, retiredCount = c.newRecoverConfig(added), nil, 1
			}
			preview, err := PreviewRecovery(c.newContext(), config)
			require.NoError(t, err)
			require.Len(t, preview.AtRisk, 3)
			require.Contains(t, preview.String(), "Organizations: "+testOrg)
			var namedAddresses []string
			for _, history := range preview.Discarded {
				if history.GroupID == c.getHomePartition().ID {
					namedAddresses = append(namedAddresses, history.Addresses...)
					require.Contains(t, preview.String(), "deletes the replicas on "+strings.Join(history.Addresses, ", "))
				}
			}
			require.ElementsMatch(t, deletedAddresses, namedAddresses)

			report, err := RecoverCluster(c.newContext(), config)
			require.NoError(t, err)
			require.Len(t, report.Discarded, len(preview.Discarded))
			c.waitUntilHealthy(retiredCount)
			c.readAllReplicas()
			c.checkRevocation()
		})
	}
}

func TestUnknownNodeWithLostHistoryKeepsItsData(t *testing.T) {
	c, added, _ := startWithTwoHistories(t)
	// Without its map, the node adopts that of the restored disks, which lacks it.
	for _, name := range []string{mapFileName, mapDeltaFileName} {
		require.NoError(t, os.RemoveAll(filepath.Join(added.DataDirectory, name)))
	}
	added.startNode()
	c.waitUntilAllGroupsHaveStopped()
	require.Empty(t, c.recoverWithout().Discarded)
	c.waitUntilHealthy(0)
	c.checkReplicas()
	c.waitUntil(func() error {
		if err := c.readMemberships(added.Listen); err == nil || !strings.Contains(err.Error(), "two histories") {
			return fmt.Errorf("the added node has no stopped replica: %v", err)
		}
		return nil
	})
}

func TestUnknownNodeWithoutRunningPeersStopsRestoredDisk(t *testing.T) {
	c := startCluster(t, 1)
	restored := c.nodes[0]
	restoreDisk := c.copyDisks(restored)
	c.nodes = append(c.nodes, c.startUnlistedNode())
	c.nodes = append(c.nodes, c.startUnlistedNode())
	c.waitUntilHealthy(0)
	added := c.nodes[1]
	addedID := c.findNodeID(added)
	c.drainNode(restored)
	c.writeMembership()
	c.waitUntil(func() error { return c.checkStoredMap(added) })
	lostVersion := c.watcher.GetMap().Version
	c.stopWatcher()
	stopNodes(c.nodes...)
	require.NoError(t, os.RemoveAll(restored.MarkDirectory))
	restoreDisk()
	c.startWatcher()
	c.waitUntilHealthy(0)
	c.raiseMapVersion(2 * lostVersion)
	added.startNode()
	c.waitUntilAllGroupsHaveStopped()
	identities, err := identifyNodes(t.Context(), c.pool, []string{added.Listen})
	require.NoError(t, err)
	require.EqualValues(t, addedID, identities[0].Id)
}

func TestRetiredNodeKeepsSecondHistory(t *testing.T) {
	c := startCluster(t, 1)
	restored := c.nodes[0]
	restoreDisk := c.copyDisks(restored)
	added := c.startUnlistedNode()
	c.drainNode(restored)
	c.writeMembership()
	c.waitUntil(func() error { return c.checkStoredMap(added) })
	// The node of a map without this list was retired after a failure, and would discard its data.
	retiring := c.watcher.GetMap().Encoded.CloneVT()
	retiring.DrainedNodes = nil
	c.stopWatcher()
	stopNodes(restored, added)
	require.NoError(t, os.RemoveAll(restored.MarkDirectory))
	restoreDisk()
	c.startWatcher()
	c.waitUntilHealthy(0)
	c.stopWatcher()
	restored.stopNode()

	for _, node := range []*testNode{restored, added} {
		require.NoError(t, (&dataDirectory{filesystem: vfs.Default, root: node.DataDirectory}).saveMap(retiring))
	}
	added.startNode()
	c.waitUntilAnswering(added)
	for range 2 {
		require.ErrorIs(t, Run(c.newContext(), restored.Config), errRetiredHistory)
	}
}

// drainNode returns once node is the only retired one.
func (c *testCluster) drainNode(node *testNode) {
	c.waitUntil(func() error {
		_, err := dispatch.CallControl(c.t.Context(), c.dispatcher, func(ctx context.Context, client pb.ControlClient) (*pb.DrainStatus, error) {
			return client.DrainNode(ctx, &pb.DrainNodeRequest{Node: node.Listen})
		})
		return err
	})
	c.waitUntilHealthy(1)
}

// checkStoredMap returns nil if node would start with the watcher's map.
func (c *testCluster) checkStoredMap(node *testNode) error {
	stored, err := (&dataDirectory{filesystem: vfs.Default, root: node.DataDirectory, logger: node.Logger}).loadMap()
	if err == nil && stored.GetVersion() < c.watcher.GetMap().Version {
		err = fmt.Errorf("node %s has stored map version %d", node.Listen, stored.GetVersion())
	}
	return err
}

func (c *testCluster) raiseMapVersion(minVersion uint64) {
	for number := range minVersion {
		c.waitUntil(func() error {
			_, err := dispatch.CallControl(c.t.Context(), c.dispatcher, func(ctx context.Context, client pb.ControlClient) (*pb.TokenRecord, error) {
				return client.CreateToken(ctx, &pb.TokenRecord{Claims: &pb.TokenClaims{Id: fmt.Sprint(number)}})
			})
			return err
		})
	}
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
		survey, err := surveyReachableNodes(t.Context(), c.pool, c.addresses, nil, nil)
		if err != nil {
			return err
		}
		reports := survey.collectReports()[groupID]
		leaderIndex := slices.IndexFunc(reports, (*pb.RaftReplicaReport).GetIsEstablishedLeader)
		if leaderIndex < 0 {
			return errors.New("the partition has no leader")
		}
		replica = reports[(leaderIndex+1)%len(reports)]
		target = survey.nodes[clustermap.NodeID(raftgroup.MemberID(replica.MemberId).GetNodeID())].Target
		return nil
	})
	// The other voters differ from replica.MemberId in the bits of the node ID.
	later := &pb.RaftMembership{Term: 1, Index: 1000, Voters: []uint64{replica.MemberId, replica.MemberId ^ 1<<60, replica.MemberId ^ 1<<61}}
	_, err = transport.Call(c.newContext(), c.pool, target, recoveryCallTimeout, pb.NewNodeClient,
		func(ctx context.Context, client pb.NodeClient) (*pb.RecoverNodeResponse, error) {
			return client.RecoverNode(ctx, &pb.RecoverNodeRequest{RecoveryNumber: 1, Memberships: map[uint32]*pb.RaftMembership{groupID: later}})
		})
	require.NoError(t, err)

	report := c.recoverWithout()
	require.Len(t, report.AtRisk, 3)
	require.Len(t, report.Discarded, 1)
	require.Equal(t, []string{target.Address}, report.Discarded[0].Addresses)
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
