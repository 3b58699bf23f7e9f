package node

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/genswitch/genswitch/internal/cluster/clustermap"
)

func TestOnlyOneOfConcurrentInitializationsCreatesCluster(t *testing.T) {
	t.Parallel()
	c := startNodes(t, 3)
	c.waitUntil(func() error {
		_, err := identifyNodes(t.Context(), c.pool, c.addresses)
		return err
	})
	if current, err := fetchNewestMap(t.Context(), c.pool, c.addresses, 0); current != nil {
		t.Fatalf("empty disks made the map %v (error %v)", current, err)
	}
	var createdCount atomic.Int32
	var calls sync.WaitGroup
	for range 3 {
		calls.Go(func() {
			if result, err := InitializeCluster(c.newContext(), InitializeConfig{Join: c.addresses, Credentials: c.credentials}); err != nil {
				t.Error(err)
			} else if result.Created {
				createdCount.Add(1)
			}
		})
	}
	calls.Wait()
	if result := c.initializeCluster(); createdCount.Load() != 1 || *result != (InitializeResult{NodeCount: 3, PartitionCount: 12, ReplicaCount: 3, ClusterID: result.ClusterID}) {
		t.Fatalf("%d calls created a cluster, and the next returned %+v", createdCount.Load(), result)
	}
	c.waitUntilHealthy(0)
}

func TestSingleNodeKeepsItsDataAcrossReboot(t *testing.T) {
	c := startCluster(t, 1)
	c.nodes[0].restartWith(func(string) error { return os.RemoveAll(c.nodes[0].MarkDirectory) })
	c.waitUntilHealthy(0)
	c.checkReplicas()
}

func TestNodeServesStoredMapWithoutControlGroup(t *testing.T) {
	c := startCluster(t, 3)
	c.waitUntil(func() error {
		_, err := os.Stat(filepath.Join(c.nodes[0].DataDirectory, mapFileName))
		return err
	})
	for _, node := range c.nodes {
		node.stopNode()
	}
	c.nodes[0].startNode()
	c.waitUntil(func() error {
		_, err := fetchClusterMap(t.Context(), c.pool, c.addresses[:1])
		return err
	})
}

func TestEmptyDiskReplacesIdentityAndRetiredDiskRejoins(t *testing.T) {
	c := startCluster(t, 3)
	node := c.nodes[0]
	node.stopNode()
	restoreOriginal := node.copyData()
	node.restartWith(os.RemoveAll)
	c.waitUntilHealthy(1)
	c.checkReplicas()
	node.restartWith(restoreOriginal)
	c.waitUntilHealthy(2)
	c.checkReplicas()
}

func TestTwoRetiredDisksAreNoMajority(t *testing.T) {
	c := startCluster(t, 3)
	var restorers []func(string) error
	for _, node := range c.nodes[:2] {
		node.stopNode()
		restorers = append(restorers, node.copyData())
	}
	for _, node := range c.nodes[:2] {
		node.restartWith(os.RemoveAll)
	}
	_, err := RecoverCluster(c.newContext(), RecoverConfig{Join: c.addresses, LostAddresses: c.addresses[:2], Credentials: c.credentials})
	require.NoError(t, err)
	c.waitUntil(func() error { return c.checkMemberCount(3, 2) })
	c.waitUntilHealthy(2)
	c.writeMembership()
	for _, node := range c.nodes {
		node.stopNode()
	}
	for i, restore := range restorers {
		c.nodes[i].restartWith(restore)
	}
	// Long enough for the two disks to elect a leader, if they could.
	for deadline := time.Now().Add(4 * time.Second); time.Now().Before(deadline); time.Sleep(commandRetryDelay) {
		if c.readMemberships(c.addresses[0]) == nil {
			t.Fatal("a retired disk answered")
		}
	}
}

func TestDiskFromBeforeInitializationRejoins(t *testing.T) {
	t.Parallel()
	c := startNodes(t, 3)
	node := c.nodes[1]
	c.waitUntil(func() error {
		_, err := identifyNodes(t.Context(), c.pool, c.addresses)
		return err
	})
	restore := node.copyData()
	c.initializeCluster()
	c.waitUntilHealthy(0)
	c.writeMembership()
	node.restartWith(restore)
	c.waitUntilHealthy(1)
	c.checkReplicas()
}

func TestCorruptDataIsReplaced(t *testing.T) {
	for _, name := range []string{identityFileName, logName, replicasName} {
		t.Run(name, func(t *testing.T) {
			c := startCluster(t, 3)
			c.nodes[2].restartWith(func(dataDirectory string) error {
				return filepath.WalkDir(filepath.Join(dataDirectory, stateName, name), func(path string, entry fs.DirEntry, err error) error {
					if err != nil || entry.IsDir() {
						return err
					}
					content, err := os.ReadFile(path)
					for i := 10; i < min(len(content), 200); i += 7 {
						content[i] ^= 0x55
					}
					return errors.Join(err, os.WriteFile(path, content, 0o600))
				})
			})
			c.waitUntilHealthy(1)
			c.checkReplicas()
		})
	}
}

func TestRecoverAfterLosingMajority(t *testing.T) {
	c := startCluster(t, 3)
	c.checkReplicas()
	config := RecoverConfig{Join: c.addresses, LostAddresses: c.addresses[:1], Credentials: c.credentials}
	if _, err := RecoverCluster(c.newContext(), config); err == nil {
		t.Fatal("a node that answers was accepted as lost")
	}
	c.nodes[0].stopNode()
	c.nodes[1].restartWith(os.RemoveAll)
	if _, err := RecoverCluster(c.newContext(), config); err == nil {
		t.Fatal("a member without its data was neither listed nor refused")
	}
	config.LostAddresses = c.addresses[:2]
	if report, err := RecoverCluster(c.newContext(), config); err != nil || len(report.RemovedAddresses) != 2 || len(report.AtRisk) != 3 {
		t.Fatalf("report is %+v, error is %v", report, err)
	}
	// The other lost node returns with its old disk after all.
	c.nodes[0].startNode()
	c.waitUntil(func() error { return c.checkMemberCount(3, 2) })
	c.waitUntilHealthy(2)
	c.checkReplicas()
}

func TestRecoverEndsWaitForLostVoter(t *testing.T) {
	c := startCluster(t, 3)
	c.nodes[0].stopNode()
	c.nodes[1].restartWith(func(string) error {
		c.nodes[2].restartWith(func(string) error { return nil }) // It forgets the shutdown token.
		return os.RemoveAll(c.nodes[1].MarkDirectory)
	})
	c.waitUntil(func() error {
		status := c.watcher.GetMap().CollectStatus(t.Context(), c.pool)
		if !strings.HasSuffix(status.RecoveryCommand, "--lost "+c.addresses[0]) {
			return fmt.Errorf("the recovery command is %q", status.RecoveryCommand)
		}
		replica := status.Control.Replicas[1]
		if replica.State != string(clustermap.ReplicaUnproven) || len(replica.AwaitedNodes) != 1 || replica.AwaitedNodes[0] != c.addresses[0] {
			return errors.New("the status does not name the awaited node")
		}
		return nil
	})
	_, err := RecoverCluster(c.newContext(), RecoverConfig{Join: c.addresses, LostAddresses: c.addresses[:1], Credentials: c.credentials})
	require.NoError(t, err)
	c.waitUntilHealthy(1)
	c.checkReplicas()
	require.False(t, c.watcher.GetMap().CollectStatus(t.Context(), c.pool).Healthy, "two replicas of three count as healthy")
}

func TestRecoverMovesReplicasOfMinorityToOtherNodes(t *testing.T) {
	c := startCluster(t, 4)
	c.nodes[1].stopNode()
	report, err := RecoverCluster(c.newContext(), RecoverConfig{Join: c.addresses, LostAddresses: c.addresses[1:2], Credentials: c.credentials})
	if err != nil || len(report.AtRisk) != 0 {
		t.Fatalf("report is %+v, error is %v", report, err)
	}
	c.waitUntilHealthy(1)
	c.checkReplicas()
}

func TestRunRefusesLockedDirectory(t *testing.T) {
	c := startCluster(t, 1)
	config := c.nodes[0].Config
	config.Listen = ":0"
	if err := Run(c.newContext(), config); err == nil {
		t.Fatal("two nodes used one data directory")
	}
}
