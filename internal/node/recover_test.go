package node

import (
	"bytes"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestTwoOldDisksServeNothingUntilRecovery(t *testing.T) {
	c := startCluster(t, 3)
	c.checkReplicas()
	restoreDisks := c.copyDisks(c.nodes[:2]...)
	c.nodes[2].stopNode()
	c.writeMembership()
	restoreDisks()
	c.nodes[2].startNode()
	c.waitUntil(func() error {
		if c.readMemberships(c.addresses[2]) == nil {
			t.Fatal("a majority of old disks serves a read")
		}
		for _, groups := range c.watcher.GetMap().DescribeNodes(t.Context(), c.pool) {
			if groups[c.getHomePartition().ID].GetHasStaleMajority() {
				return nil
			}
		}
		return errors.New("no replica reports the stale majority")
	})

	config := RecoverConfig{Join: c.addresses, Credentials: c.credentials}
	report, err := PreviewRecovery(c.newContext(), config)
	require.NoError(t, err)
	for _, expected := range []string{"erasures", "token revocations", "Organizations: " + testOrg} {
		if !strings.Contains(report.String(), expected) {
			t.Errorf("the report lacks %q:\n%s", expected, report)
		}
	}
	_, err = RecoverCluster(c.newContext(), config)
	require.NoError(t, err)
	c.groupCount--
	c.waitUntilHealthy(0)
	c.checkReplicas()
}

func TestPlannedRebootWhileVoterIsDownNeedsNoRecovery(t *testing.T) {
	c := startCluster(t, 3)
	c.checkReplicas()
	c.nodes[0].stopNode()
	c.nodes[1].restartWith(func(string) error { return os.RemoveAll(c.nodes[1].MarkDirectory) })
	c.writeMembership()
	c.waitUntil(func() error { return c.readMemberships(c.addresses[1]) })
}

func TestCorruptLogAndRebootOfAllNodesNeedsNoRecovery(t *testing.T) {
	c := startCluster(t, 3)
	c.checkReplicas()
	// Node 0 can stop as a new leader, with an entry that no other node has. Only a later leader shows that it was not committed.
	c.nodes[0].stopNode()
	c.waitUntil(func() error {
		current := c.watcher.GetMap()
		if isNeededForMajority(unknownNodeID, current.GetGroups(), current.DescribeNodes(t.Context(), c.pool)) {
			return errors.New("a group has no leader without node 0")
		}
		return nil
	})
	for _, node := range c.nodes {
		node.stopNode()
		require.NoError(t, os.RemoveAll(node.MarkDirectory))
	}
	path := filepath.Join(c.nodes[0].DataDirectory, stateName, logName, "0000000000000001.wal")
	content, err := os.ReadFile(path)
	require.NoError(t, err)
	content[len(content)/2] ^= 0xff
	require.NoError(t, os.WriteFile(path, content, 0o600))
	for _, node := range c.nodes {
		node.startNode()
	}
	c.waitUntilHealthy(1)
	c.checkReplicas()
}

// waitUntilRefusing returns once the status asks for a recovery and the nodes refuse reads for lack of a proof.
func (c *testCluster) waitUntilRefusing(nodes ...*testNode) {
	c.waitUntil(func() error {
		for _, node := range nodes {
			err := c.readMemberships(node.Listen)
			if require.Error(c.t, err); !strings.Contains(err.Error(), "has not proven") && !strings.Contains(err.Error(), "has no leader") {
				return err
			}
		}
		if c.watcher.GetMap().CollectStatus(c.t.Context(), c.pool).RecoveryCommand == "" {
			return errors.New("the status suggests no recovery")
		}
		return nil
	})
}

// The second node leaves its shutdown token with the third, which alone knows whether a copy of that disk has used it.
func TestNodesStoppedInTurnWaitForLastOneOrRecovery(t *testing.T) {
	for name, isRecovered := range map[string]bool{"the last node starts": false, "recovery": true} {
		t.Run(name, func(t *testing.T) {
			c := startCluster(t, 3)
			c.checkReplicas()
			stopNodes(c.nodes...)
			c.nodes[0].startNode()
			c.nodes[1].startNode()
			if c.waitUntilRefusing(c.nodes[:2]...); isRecovered {
				c.recoverWithout(c.nodes[2])
			} else {
				c.nodes[2].startNode()
			}
			c.checkReplicas()
		})
	}
}

// The unreadable end may have held a write whose other copy was on a disk that was restored across the reboot.
func TestUnreadableLogEndAndRebootOfAllNodesWaitForRecovery(t *testing.T) {
	const sectorBytes, saltOffset = 512, 16
	c := startCluster(t, 3)
	c.checkReplicas()
	for _, node := range c.nodes {
		node.stopNode()
		require.NoError(t, os.RemoveAll(node.MarkDirectory))
	}
	paths, err := filepath.Glob(filepath.Join(c.nodes[2].DataDirectory, stateName, logName, "*.wal"))
	require.NoError(t, err)
	content, err := os.ReadFile(slices.Max(paths))
	require.NoError(t, err)
	content[saltOffset] ^= 1
	copy(content[len(bytes.TrimRight(content, "\x00"))-sectorBytes:], bytes.Repeat([]byte{0xff}, sectorBytes))
	require.NoError(t, os.WriteFile(slices.Max(paths), content, 0o600))
	for _, node := range c.nodes {
		node.startNode()
	}
	c.waitUntilAnswering(c.nodes...)
	// The preview waits for clustermap.AnnouncementDelay, during which the salvaged log would have ended the proofs.
	_, err = PreviewRecovery(c.newContext(), c.newRecoverConfig(c.nodes[2]))
	require.NoError(t, err)
	c.waitUntilRefusing(c.nodes[:2]...)
	c.recoverWithout(c.nodes[2])
	c.waitUntilHealthy(1)
	c.checkReplicas()
}
