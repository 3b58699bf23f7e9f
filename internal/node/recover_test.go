package node

import (
	"errors"
	"os"
	"path/filepath"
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
