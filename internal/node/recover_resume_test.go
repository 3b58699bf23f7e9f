package node

import (
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/genswitch/genswitch/internal/base/pb"
	"github.com/genswitch/genswitch/internal/cli/localcluster"
	"github.com/genswitch/genswitch/internal/cluster/clustermap"
	"github.com/genswitch/genswitch/internal/cluster/dispatch"
)

func (c *testCluster) newRecoverConfig(lost ...*testNode) RecoverConfig {
	config := RecoverConfig{Join: c.addresses, Credentials: c.credentials}
	for _, node := range lost {
		config.LostAddresses = append(config.LostAddresses, node.Listen)
	}
	return config
}

// recoverWithout returns once the test's watcher has the final map of the recovery.
func (c *testCluster) recoverWithout(lost ...*testNode) *RecoveryReport {
	c.t.Helper()
	previousNumber := c.watcher.GetMap().Encoded.FinishedRecoveryNumber
	report, err := RecoverCluster(c.newContext(), c.newRecoverConfig(lost...))
	require.NoError(c.t, err)
	for current := c.watcher.GetMap(); current.Encoded.FinishedRecoveryNumber <= previousNumber; {
		current, err = c.watcher.WaitForMap(c.newContext(), current.Version)
		require.NoError(c.t, err)
	}
	return report
}

func stopNodes(nodes ...*testNode) {
	for _, node := range nodes {
		node.stopNode()
	}
}

// copyDisks returns a function that stops nodes, and starts them with their present data.
func (c *testCluster) copyDisks(nodes ...*testNode) (restoreDisks func()) {
	var restorers []func(string) error
	for _, node := range nodes {
		node.stopNode()
		restorers = append(restorers, node.copyData())
		node.startNode()
		c.waitUntilHealthy(0)
	}
	return func() {
		stopNodes(nodes...)
		for i, node := range nodes {
			node.restartWith(restorers[i])
		}
	}
}

func (c *testCluster) reserveUnlistedAddress() string {
	ports, err := localcluster.ReservePorts(1)
	require.NoError(c.t, err)
	c.t.Cleanup(func() { require.NoError(c.t, ports.Release()) })
	return fmt.Sprintf("127.0.0.1:%d", ports.BasePort)
}

// startUnlistedNode adds a member that is in no join list.
func (c *testCluster) startUnlistedNode() *testNode {
	added := &testNode{t: c.t, Config: c.nodes[0].Config}
	added.DataDirectory, added.MarkDirectory, added.Listen = c.t.TempDir(), c.t.TempDir(), c.reserveUnlistedAddress()
	c.t.Cleanup(added.stopNode)
	added.startNode()
	c.waitUntil(func() error { return c.checkMemberCount(len(c.nodes)+1, 0) })
	return added
}

func TestInterruptedRecoveryBlocksChangesAndKeepsItsReport(t *testing.T) {
	c := startCluster(t, 3)
	c.checkReplicas()
	stopNodes(c.nodes[1:]...)
	interrupted := &recoveryRun{pool: c.pool}
	require.NoError(t, interrupted.planFirstRound(c.newContext(), c.newRecoverConfig(c.nodes[1:]...)))
	c.waitUntil(func() error {
		if err := interrupted.planNextRound(t.Context()); err != nil {
			return err
		}
		err := interrupted.forceMemberships(t.Context())
		for _, group := range interrupted.plan.groups {
			err = errors.Join(err, group.checkLeader())
		}
		return err
	})
	c.waitUntilRecoveryIsDemanded(func() error {
		_, err := callLeader(t.Context(), interrupted, interrupted.plan.groups[0], pb.NewControlClient, pb.ControlClient.CreateToken, &pb.TokenRecord{Claims: &pb.TokenClaims{Id: "a"}})
		return err
	})
	c.waitUntil(func() error {
		if c.watcher.GetMap().CollectStatus(t.Context(), c.pool).RecoveryCommand == "" {
			return errors.New("the status has no recovery command")
		}
		return nil
	})
	report := c.recoverWithout(c.nodes[1:]...)
	require.Len(t, report.AtRisk, 3)
	require.Contains(t, report.String(), "1 of 3 voters")
	require.Empty(t, c.watcher.GetMap().CollectStatus(t.Context(), c.pool).RecoveryCommand)
	c.checkReplicas()
}

func TestSecondRecoveryFromSameDisksRepeatsNoCounter(t *testing.T) {
	survey := &recoverySurvey{clusterMap: &clustermap.Map{Version: 5, Configuration: &pb.Configuration{Revision: 3}}}
	now := time.Now()
	require.Greater(t, survey.chooseRecoveryNumber(now.Add(time.Second)), survey.chooseRecoveryNumber(now)+100)

	c := startCluster(t, 3)
	c.checkReplicas()
	restoreDisks := c.copyDisks(c.nodes...)
	for range 2 {
		before := c.watcher.GetMap().Configuration
		restoreDisks()
		c.waitUntilAnswering(c.nodes...)
		c.recoverWithout()
		after := c.watcher.GetMap().Configuration
		require.Greater(t, after.Revision, before.Revision)
		require.Greater(t, after.Route.Epoch, before.Route.Epoch)
		require.Greater(t, after.LastGenerationId, before.LastGenerationId)
	}
	c.checkReplicas()
}

func TestControlGroupBehindPublishedMapRefusesChangesUntilRecovery(t *testing.T) {
	c := startCluster(t, 1)
	node := c.nodes[0]
	createToken := func(id string) error {
		_, err := dispatch.CallControl(t.Context(), c.dispatcher, func(ctx context.Context, client pb.ControlClient) (*pb.TokenRecord, error) {
			return client.CreateToken(ctx, &pb.TokenRecord{Claims: &pb.TokenClaims{Id: id}})
		})
		return err
	}
	node.stopNode()
	restoreDisk := node.copyData()
	node.startNode()
	c.waitUntil(func() error { return createToken("first") })
	checkFirstToken := func(current *clustermap.Map, err error) error {
		if err == nil && len(current.Encoded.Tokens) == 0 {
			return errors.New("the map lacks the token")
		}
		return err
	}
	c.waitUntil(func() error { return checkFirstToken(c.watcher.GetMap(), nil) })
	node.restartWith(func(directory string) error {
		return errors.Join(restoreDisk(directory), os.RemoveAll(node.MarkDirectory))
	})
	c.waitUntil(func() error { return checkFirstToken(fetchClusterMap(t.Context(), c.pool, c.addresses)) })
	c.waitUntilRecoveryIsDemanded(func() error { return createToken("second") })
	c.waitUntil(func() error {
		if status := c.watcher.GetMap().CollectStatus(t.Context(), c.pool); status.Healthy || status.Control.Healthy || status.RecoveryCommand == "" {
			return fmt.Errorf("status is %+v", status)
		}
		report, err := PreviewRecovery(t.Context(), c.newRecoverConfig())
		if err == nil && len(report.AtRisk) != 3 {
			return fmt.Errorf("report is %v", report)
		}
		return err
	})
	c.recoverWithout()
	c.waitUntilHealthy(0)
	c.waitUntil(func() error { return createToken("second") })
}

// waitUntilRecoveryIsDemanded fails the test if changeMap succeeds.
func (c *testCluster) waitUntilRecoveryIsDemanded(changeMap func() error) {
	c.waitUntil(func() error {
		err := changeMap()
		if require.Error(c.t, err); strings.Contains(err.Error(), "genswitch recover") {
			return nil
		}
		return err
	})
}

func (c *testCluster) waitUntilAnswering(nodes ...*testNode) {
	for _, node := range nodes {
		c.waitUntil(func() error {
			_, err := identifyNodes(c.t.Context(), c.pool, []string{node.Listen})
			return err
		})
	}
}

func TestRecoveryKeepsDiskAtNewAddress(t *testing.T) {
	c := startCluster(t, 3)
	lagging, moved, lost := c.nodes[0], c.nodes[1], c.nodes[2]
	lagging.stopNode()
	c.writeMembership()
	stopNodes(moved, lost)
	refused := c.newRecoverConfig(moved, lost)
	moved.Listen, moved.MarkDirectory = c.reserveUnlistedAddress(), t.TempDir()
	t.Cleanup(moved.stopNode)
	c.addresses = []string{lagging.Listen, moved.Listen}
	lagging.startNode()
	moved.startNode()
	c.waitUntilAnswering(lagging, moved)
	refused.Join = c.addresses
	_, err := RecoverCluster(c.newContext(), refused)
	require.ErrorContains(t, err, "answers at "+moved.Listen)
	c.recoverWithout(lost)
	c.checkReplicas()
}

func TestRecoveryDoesNotResumeFromRetiredNode(t *testing.T) {
	c := startCluster(t, 3)
	retired := c.nodes[0]
	retired.stopNode()
	added := c.startUnlistedNode()
	c.drainNode(retired)
	c.checkReplicas()
	stopNodes(c.nodes[1:]...)
	// The node exits once it learns of its drain, so that no recovery can start from it.
	ctx := c.newContext()
	require.NoError(t, Run(ctx, retired.Config))
	require.NoError(t, ctx.Err())
	c.addresses = []string{added.Listen}
	c.recoverWithout(c.nodes...)
	c.checkReplicas()
}

func TestRecoveryFromDisksOlderThanFourthNode(t *testing.T) {
	for name, isRunning := range map[string]bool{"it runs": true, "it returns later": false} {
		t.Run(name, func(t *testing.T) {
			c := startCluster(t, 3)
			c.checkReplicas()
			restoreDisks := c.copyDisks(c.nodes...)
			added := c.startUnlistedNode()
			addedID := c.findNodeID(added)
			c.waitUntil(func() error {
				if !slices.ContainsFunc(c.watcher.GetMap().Partitions, func(partition *clustermap.Partition) bool { return partition.HasReplica(addedID) }) {
					return errors.New("the fourth node has no replica")
				}
				return nil
			})
			c.waitUntilHealthy(0)
			// Only the fourth node knows of itself.
			c.stopWatcher()
			stopNodes(c.nodes...)
			retiredCount := 0
			if !isRunning {
				added.stopNode()
				retiredCount++
			}
			restoreDisks()
			c.waitUntilAnswering(c.nodes...)
			c.startWatcher()
			c.waitUntil(func() error {
				if c.watcher.GetMap() == nil {
					return errors.New("no node has a map")
				}
				return c.checkMemberCount(4-retiredCount, 0)
			})
			c.recoverWithout()
			if !isRunning {
				added.startNode()
			}
			c.waitUntil(func() error { return c.checkMemberCount(4, retiredCount) })
			c.waitUntilHealthy(retiredCount)
			c.checkReplicas()
		})
	}
}
