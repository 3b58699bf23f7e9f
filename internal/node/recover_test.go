package node

import (
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"
)

func TestTwoOldDisksServeNothingUntilRecovery(t *testing.T) {
	c := startCluster(t, 3)
	c.checkReplicas()
	backups := t.TempDir()
	for _, node := range c.nodes[:2] {
		node.restartWith(func(directory string) error {
			return os.CopyFS(filepath.Join(backups, node.Listen), os.DirFS(directory))
		})
	}
	c.nodes[2].stopNode()
	c.writeMembership()
	for _, node := range c.nodes[:2] {
		node.stopNode()
		requireSuccess(t, os.RemoveAll(node.DataDirectory))
		requireSuccess(t, os.Rename(filepath.Join(backups, node.Listen), node.DataDirectory))
	}
	for _, node := range c.nodes {
		node.startNode()
	}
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
	requireSuccess(t, err)
	for _, expected := range []string{"erasures", "token revocations", "Organizations: " + testOrg} {
		if !strings.Contains(report.String(), expected) {
			t.Errorf("the report lacks %q:\n%s", expected, report)
		}
	}
	_, err = RecoverCluster(c.newContext(), config)
	requireSuccess(t, err)
	c.groupCount--
	c.waitUntilHealthy(0)
	c.checkReplicas()
}
