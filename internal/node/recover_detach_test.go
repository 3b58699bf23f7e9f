package node

import (
	"context"
	"errors"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/genswitch/genswitch/internal/base/keyspace"
	"github.com/genswitch/genswitch/internal/base/pb"
	"github.com/genswitch/genswitch/internal/cluster/dispatch"
	"github.com/genswitch/genswitch/internal/cluster/transport"
)

// splitWithoutChild splits the home partition as if all replicas of the child were lost.
func (c *testCluster) splitWithoutChild(firstDocumentHash uint64) {
	home, partitionCount := c.getHomePartition(), len(c.watcher.GetMap().Partitions)+1
	request := &pb.SplitPartitionRequest{
		PartitionId: uint32(home.ID), ExpectedRange: home.Range.Encode(), ChildId: uint32(partitionCount), DiscardsChild: true,
		FirstKey: keyspace.Key{OrgHash: keyspace.HashName(testOrg), DocumentHash: firstDocumentHash}.Encode(),
	}
	c.waitUntil(func() error {
		_, err := dispatch.CallLeader(c.t.Context(), c.dispatcher, home.ID, transport.InteractiveTraffic,
			func(ctx context.Context, client pb.DataClient) (*pb.SplitList, error) {
				return client.SplitPartition(ctx, request)
			})
		return err
	})
	c.waitUntilPartitionCount(partitionCount)
}

type removalRecorder struct {
	placedReplica
	isRemoved bool
}

func (r *removalRecorder) RemoveObsoleteReplica() { r.isRemoved = true }

func TestRecoveryTakesChildrenFromLaggingReplicaAndParentFromCurrentOne(t *testing.T) {
	for name, isInterrupted := range map[string]bool{"one run": false, "restart after the detachment": true} {
		t.Run(name, func(t *testing.T) {
			c := startCluster(t, 3)
			lagging, lost := c.nodes[0], c.nodes[2]
			c.deleteDocuments(2)
			c.checkReplicas()
			restoreDisk := c.copyDisks(lagging)
			c.splitWithoutChild(3 << 62)
			c.splitWithoutChild(1 << 62)
			c.checkReplicas()
			// The old disk cannot catch up, since its proof waits for the lost node.
			stopNodes(lagging, lost)
			restoreDisk()
			if c.waitUntilAnswering(lagging); isInterrupted {
				interrupted := &recoveryRun{pool: c.pool}
				require.NoError(t, interrupted.planFirstRound(c.newContext(), c.newRecoverConfig(lost)))
				c.waitUntil(func() error {
					return errors.Join(interrupted.planNextRound(t.Context()), interrupted.updateDetachedReplicas(t.Context()))
				})
				lagging.stopNode()
				lagging.startNode()
				c.waitUntilAnswering(lagging)
				require.Error(t, c.readMemberships(lagging.Listen))
			}
			recreated := slices.DeleteFunc(c.recoverWithout(lost).AtRisk, func(group GroupAtRisk) bool { return !group.IsRecreated })
			require.Len(t, recreated, 2)
			require.Equal(t, []pb.Outcome{pb.Outcome_OUTCOME_SUPERSEDED}, c.deleteDocuments(1))
			c.waitUntilHealthy(1)
			c.checkReplicas()
			for id, isRetired := range map[keyspace.PartitionID]bool{recreated[0].ID: true, recreated[1].ID: true, 99: false} {
				replica := &removalRecorder{}
				applyMapToReplica(c.watcher.GetMap(), id, replica)
				require.Equal(t, isRetired, replica.isRemoved, "partition %d", id)
			}
		})
	}
}

func TestRecoveryExcludesNoInitialVoterThatHasYetToCreateTheChild(t *testing.T) {
	survey := newSurveyOfSplit(t)
	survey.nodes[2].Replicas[1].IsProven, survey.nodes[3].Replicas[1].IsProven = false, false
	plan, err := planRecovery(survey, 1)
	require.NoError(t, err)
	require.Len(t, plan.groups[2].Membership.Voters, 3)
}

func TestRecoveryDetachesInitialVoterOnlyIfItsLogLacksTheSplit(t *testing.T) {
	for _, lastIndex := range []uint64{4, 5} {
		survey := newSurveyOfSplit(t)
		delete(survey.nodes, 3)
		current, lagging := survey.nodes[1], survey.nodes[2]
		current.Replicas, current.InactiveGroupIds = current.Replicas[:2], []uint32{2}
		current.Partitions[1].Splits[0].Index, current.Replicas[1].LastIndex, lagging.Replicas[1].LastIndex = 5, 6, lastIndex
		plan, err := planRecovery(survey, 1)
		require.NoError(t, err)
		require.Equal(t, lastIndex < 5, plan.groups[2].hasDetachedSource)
	}
}

// newSurveyOfAncestors is newSurveyOfRanges with a second node, whose replica of laggingID lags and has the keys of partition 3.
func newSurveyOfAncestors(t *testing.T, lastCoveredIDs map[uint32]uint32, laggingID uint32) *recoverySurvey {
	survey, lagging := newSurveyOfRanges(t, lastCoveredIDs), newSurveyOfRanges(t, map[uint32]uint32{laggingID: 3}).nodes[1]
	current, report := survey.nodes[1].Replicas[laggingID], lagging.Replicas[laggingID]
	current.LastIndex, report.MemberId, report.Membership = 2, 2<<24, current.Membership
	current.Membership.Voters = append(current.Membership.Voters, report.MemberId)
	survey.nodes[1].Partitions[laggingID].Splits = []*pb.Split{{ChildId: 4, ChildRange: survey.clusterMap.Partitions[3].Range.Encode()}}
	lagging.Replicas, survey.nodes[2] = []*pb.RaftReplicaReport{report}, lagging
	return survey
}

func TestRecoveryRecreatesPartitionFromNearestAncestor(t *testing.T) {
	for name, test := range map[string]struct {
		lastCoveredIDs    map[uint32]uint32
		laggingID         uint32
		hasDetachedSource bool
	}{
		"lagging replica of the parent":      {map[uint32]uint32{1: 3, 2: 2, 4: 4}, 2, true},
		"lagging replica of the grandparent": {map[uint32]uint32{1: 1, 2: 3, 4: 4}, 1, false},
		"both replicas of the parent":        {map[uint32]uint32{1: 3, 2: 3, 4: 4}, 2, false},
	} {
		plan, err := planRecovery(newSurveyOfAncestors(t, test.lastCoveredIDs, test.laggingID), 1)
		require.NoError(t, err, name)
		require.EqualValues(t, 2, plan.groups[3].Source.GroupId, name)
		require.Equal(t, test.hasDetachedSource, plan.groups[3].hasDetachedSource, name)
	}
}

func TestRecoveryUsesNoSecondSourceForChildOfDetachedReplica(t *testing.T) {
	survey := newSurveyOfAncestors(t, map[uint32]uint32{1: 3, 2: 2, 4: 4}, 2)
	detached := survey.nodes[2]
	detached.Replicas[0].IsDetached = true
	detached.Partitions[2] = &pb.InspectedPartition{Range: survey.nodes[1].Partitions[2].Range, Splits: []*pb.Split{{ChildId: 3}}}
	_, err := planRecovery(survey, 1)
	require.ErrorContains(t, err, "no replica of group 3 survives")
}
