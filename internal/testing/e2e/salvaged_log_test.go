package e2e

import (
	"bytes"
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/genswitch/genswitch/client"
	"github.com/genswitch/genswitch/internal/cli/localcluster"
)

func TestCorruptLogAndCrashOfAllMachinesNeedsNoRecovery(t *testing.T) {
	f := startParallelFixture(t, localcluster.Config{PartitionCount: 1})
	org, damaged := f.newOrganization("salvaged"), f.Nodes[0]
	for index := range 10 {
		org.writeOperations(org.newPut(formatID(index)))
	}
	f.runOnReplica(damaged, func(api *client.Client) { org.requireReferenceAnswers(api, oldGeneration, true) })

	// Both groups commit without the node, so its log is not the longest.
	f.killProcesses(damaged)
	org.writeOperations(org.newDelete(formatID(0)))
	waitUntil(t, "a token is created", func() error {
		_, err := f.api.CreateToken(f.ctx, client.CreateTokenRequest{Role: "search"})
		return err
	})
	f.killProcesses(f.Nodes[1:]...)

	path := listStateFiles(damaged, "log", ".wal")[0]
	content, err := os.ReadFile(path)
	require.NoError(t, err)
	content[bytes.Index(content, []byte(org.name))] ^= 1
	require.NoError(t, os.WriteFile(path, content, 0o600))
	for _, node := range f.Nodes {
		require.NoError(t, os.RemoveAll(node.MarkDirectory))
	}
	f.restartProcesses(f.Nodes...)
	f.waitUntilHealthy()
	org.requireStoredDocuments()
}
