package e2e

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/genswitch/genswitch/client"
	"github.com/genswitch/genswitch/internal/cli/localcluster"
	"github.com/genswitch/genswitch/internal/testing/testcluster"
)

// waitForCluster waits for a healthy cluster without moves that passes check.
func (f *fixture) waitForCluster(condition string, check func(*client.Cluster) bool) (cluster *client.Cluster) {
	f.t.Helper()
	waitUntil(f.t, condition, func() (err error) {
		if cluster, err = f.api.GetCluster(f.t.Context()); err == nil && (!cluster.Healthy || cluster.MoveCount > 0 || !check(cluster)) {
			err = fmt.Errorf("the cluster is %+v", cluster)
		}
		return err
	})
	return cluster
}

func TestDrainMovesReplicasWithinTheirZoneAndEndsTheProcess(t *testing.T) {
	f := startParallelFixture(t, localcluster.Config{NodeCount: 3, SpareNodeCount: 1, ZoneCount: 3, PartitionCount: 4})
	org := f.newOrganization("acme")
	org.loadDocuments(200)
	f.buildNewGeneration()
	drained, spare := f.Nodes[0], f.SpareNodes[0]
	drainArguments := []string{"node", "drain", drained.Address, "--data-dir", f.Directory}
	runCommand(t, 3, drainArguments...) // Two nodes cannot hold three replicas.
	_, err := f.api.StartDrain(t.Context(), "unknown:1")
	requireCode(t, err, client.CodeNotFound)

	f.restartProcesses(spare)
	f.waitForCluster("the two nodes of the first zone share its replicas", func(cluster *client.Cluster) bool {
		return len(cluster.Nodes) == 4 && cluster.Nodes[0].ReplicaCount == 2 && cluster.Nodes[3].ReplicaCount == 2 && cluster.Nodes[3].Zone == "zone1"
	})
	drained.AllowSuccessfulExit(true)
	for range 2 {
		if output := runCommand(t, 0, drainArguments...); !strings.Contains(output, client.NodeRetired) {
			t.Errorf("the drain printed %q", output)
		}
		waitUntil(t, "the drained node has exited", func() error {
			if drained.IsRunning() {
				return errors.New("it is running")
			}
			return nil
		})
		// A supervisor's restart must not make it join again.
		require.NoError(t, drained.Restart())
	}
	f.waitForCluster("three nodes remain", func(cluster *client.Cluster) bool { return len(cluster.Nodes) == 3 })
	f.killProcesses(f.Nodes[1])
	f.cutOver()
	org.requireActiveAnswers(newGeneration)
	org.requireStoredDocuments()
}

func TestDeadNodeIsReplacedAndRejoinsUnderNewIdentity(t *testing.T) {
	testcluster.MarkLongTest(t)
	f := startParallelFixture(t, localcluster.Config{NodeCount: 4, PartitionCount: 4, InitArguments: []string{"--dead-node-timeout=3s"}})
	org := f.newOrganization("acme")
	org.loadDocuments(200)
	before := f.waitForCluster("the cluster is healthy", func(cluster *client.Cluster) bool { return len(cluster.Nodes) == 4 })
	dead := orderControlLeaderFirst(f)[0]
	f.killProcesses(dead)
	f.waitForCluster("three nodes hold everything", func(cluster *client.Cluster) bool {
		return len(cluster.Nodes) == 3 && len(cluster.Control.Replicas) == 3
	})
	f.restartProcesses(dead)
	after := f.waitForCluster("the node has its share again", func(cluster *client.Cluster) bool {
		return len(cluster.Nodes) == 4 && cluster.Nodes[3].ReplicaCount == 3
	})
	if slices.ContainsFunc(before.Nodes, func(node client.Node) bool { return node.ID == after.Nodes[3].ID }) {
		t.Errorf("node %s rejoined under its retired ID", dead.Name)
	}
	org.requireActiveAnswers(oldGeneration)
	org.requireStoredDocuments()
}

func TestHotPartitionGetsReaderThatAnswersAndIsReturned(t *testing.T) {
	testcluster.MarkLongTest(t)
	t.Parallel() // It mostly waits, so it takes no slot.
	f := startFixture(t, localcluster.Config{NodeCount: 4, PartitionCount: 1, InitArguments: []string{"--hot-reads-per-second=1"}})
	org := f.newOrganization("acme")
	org.loadDocuments(100)
	f.waitForCluster("the partition has a reader", func(cluster *client.Cluster) bool {
		org.requireActiveAnswers(oldGeneration)
		return len(cluster.Partitions[0].Readers) == 1
	})
	org.writeRange(0, 50, org.newChange)
	org.requireActiveAnswers(oldGeneration)
	f.waitForCluster("the reader is gone", func(cluster *client.Cluster) bool { return len(cluster.Partitions[0].Readers) == 0 })
}
