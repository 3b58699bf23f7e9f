package e2e

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/genswitch/genswitch/client"
	"github.com/genswitch/genswitch/internal/cli/localcluster"
	"github.com/genswitch/genswitch/internal/testing/testcluster"
)

// startClone runs a copy of the data directory of original at address, as on another machine.
func startClone(f *fixture, original *localcluster.Process, address string) *localcluster.Process {
	f.t.Helper()
	directory, argv := f.t.TempDir(), slices.Clone(original.Argv)
	require.NoError(f.t, os.CopyFS(filepath.Join(directory, "data"), os.DirFS(original.DataDirectory)))
	for flag, value := range map[string]string{
		"--data-dir": filepath.Join(directory, "data"), "--mark-dir": filepath.Join(directory, "mark"),
		"--listen": address, "--metrics-listen": "127.0.0.1:0",
	} {
		if index := slices.Index(argv, flag); index >= 0 {
			argv[index+1] = value
		}
	}
	clone, err := localcluster.StartProcess(argv, original.LogPath+".clone", nil)
	require.NoError(f.t, err)
	f.t.Cleanup(func() { require.NoError(f.t, clone.Kill()) })
	return clone
}

func findFreeAddress(t *testing.T) string {
	port, err := localcluster.ReservePorts(1)
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, port.Release()) })
	return fmt.Sprint("127.0.0.1:", port.BasePort)
}

// A and a copy of B acknowledge a revocation while C is down. Both die, and the first B returns with its mark.
func TestEarlierCopyOfNodeNeverHidesRevocation(t *testing.T) {
	testcluster.MarkLongTest(t)
	t.Parallel()
	for name, isPaused := range map[string]bool{"restarted on its former machine": false, "resumed": true} {
		t.Run(name, func(t *testing.T) {
			f := startParallelFixture(t, localcluster.Config{PartitionCount: 2})
			nodeA, nodeB, nodeC := f.Nodes[0], f.Nodes[1], f.Nodes[2]
			org := f.newOrganization("acme")
			org.loadDocuments(20)
			suspend, resume, address := nodeB.Terminate, nodeB.Restart, nodeB.Address
			if isPaused {
				suspend, resume, address = nodeB.Pause, nodeB.Resume, findFreeAddress(t)
			}
			require.NoError(t, suspend())
			clone := startClone(f, nodeB, address)
			f.waitUntilHealthy()

			f.killProcesses(nodeC)
			org.writeOperations(org.newRevocation(formatID(3)))
			f.killProcesses(nodeA, clone)
			require.NoError(t, resume())
			f.restartProcesses(nodeC)
			api := client.New(f.GetRouterURLs(), f.Token, client.WithoutRetries(), client.WithAttemptTimeout(time.Second))
			defer api.Close()
			for start := time.Now(); time.Since(start) < unsafeElectionWindow; time.Sleep(pollInterval) {
				if _, err := api.GetDocumentAsUser(f.ctx, "acme", formatID(3), readerUser); err == nil {
					t.Fatal("the revoked user reads the document")
				}
			}
			f.restartProcesses(nodeA)
			f.waitUntilHealthy()
			f.runOnEachReplica(func(api *client.Client) { org.requireReferenceAnswers(api, oldGeneration, true) })
		})
	}
}

func TestResumedNodeLeavesIdentityToRunningClone(t *testing.T) {
	f := startParallelFixture(t, localcluster.Config{PartitionCount: 2})
	org := f.newOrganization("acme")
	org.loadDocuments(20)
	require.NoError(t, f.Nodes[0].Pause())
	startClone(f, f.Nodes[0], findFreeAddress(t))
	f.waitUntilHealthy()
	org.writeOperations(org.newRevocation(formatID(3)))
	require.NoError(t, f.Nodes[0].Resume())
	waitUntil(t, "both copies are healthy members", func() error {
		status, err := f.api.GetCluster(f.ctx)
		if err == nil && (len(status.Nodes) != 4 || !status.Healthy) {
			err = fmt.Errorf("the nodes are %+v, expected four healthy ones", status.Nodes)
		}
		return err
	})
	org.requireActiveAnswers(oldGeneration)
}
