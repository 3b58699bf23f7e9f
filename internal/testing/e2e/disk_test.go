package e2e

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/genswitch/genswitch/client"
	"github.com/genswitch/genswitch/internal/base/fault"
	"github.com/genswitch/genswitch/internal/cli/localcluster"
	"github.com/genswitch/genswitch/internal/testing/testcluster"
)

// unsafeElectionWindow is how long a test keeps checking that something does not happen. It spans
// several election timeouts, in which an unsafe majority would form.
const unsafeElectionWindow = 8 * time.Second

// isolateNode blocks all traffic to and from isolated.
func isolateNode(f *fixture, isolated *localcluster.Process) {
	f.t.Helper()
	for _, process := range f.GetProcesses() {
		address := isolated.Address
		if process == isolated {
			address = fault.AnyAddress
		}
		require.NoError(f.t, process.SetFaults(fault.Plan{Links: map[string]fault.Link{address: fault.BlockedLink}}))
	}
}

// copyDisk restarts node to take a consistent copy of its data directory, and returns the copy's path.
func copyDisk(f *fixture, node *localcluster.Process) string {
	f.t.Helper()
	path := filepath.Join(f.Directory, node.Name+".copy")
	require.NoError(f.t, node.Terminate())
	require.NoError(f.t, os.CopyFS(path, os.DirFS(node.DataDirectory)))
	f.restartProcesses(node)
	f.waitUntilHealthy()
	return path
}

// A and B acknowledge a revocation while C is cut off. A dies and B returns without the revocation,
// so B and C are a majority that has never heard of it.
func TestReplacedDiskNeverHidesRevocation(t *testing.T) {
	testcluster.MarkLongTest(t)
	tests := []struct {
		name                string
		restoresCopy        bool
		removesVolatileMark bool
	}{
		{"old disk", true, false},
		{"old disk after a reboot", true, true},
		{"empty disk", false, true},
	}
	t.Parallel()
	for _, test := range tests {
		t.Run(test.name, func(t *testing.T) {
			f := startParallelFixture(t, localcluster.Config{PartitionCount: 2})
			nodeA, nodeB, nodeC := f.Nodes[0], f.Nodes[1], f.Nodes[2]
			org := f.newOrganization("acme")
			org.loadDocuments(20)
			f.runOnEachReplica(func(api *client.Client) { org.requireReferenceAnswers(api, oldGeneration, true) })
			oldDisk := copyDisk(f, nodeB)

			isolateNode(f, nodeC)
			org.writeOperations(org.newRevocation(formatID(3)))
			f.killProcesses(nodeA, nodeB)
			require.NoError(t, os.RemoveAll(nodeB.DataDirectory))
			if test.restoresCopy {
				require.NoError(t, os.Rename(oldDisk, nodeB.DataDirectory))
			}
			if test.removesVolatileMark {
				require.NoError(t, os.RemoveAll(nodeB.MarkDirectory))
			}
			f.injectBugs(f.GetProcesses())
			f.restartProcesses(nodeB)

			// searchOnce fails the test if an answer holds the revoked document.
			api := client.New(f.GetRouterURLs(), f.Token, client.WithoutRetries(), client.WithAttemptTimeout(time.Second))
			defer api.Close()
			for start := time.Now(); time.Since(start) < unsafeElectionWindow; time.Sleep(pollInterval) {
				if _, err := org.searchOnce(api, client.SearchRequest{Query: commonTerm, Limit: 100}); err != nil && !client.IsTransient(err) {
					t.Fatal(err)
				}
			}

			f.restartProcesses(nodeA)
			org.requireActiveAnswers(oldGeneration)
			f.waitUntilHealthy()
			f.runOnEachReplica(func(api *client.Client) { org.requireReferenceAnswers(api, oldGeneration, true) })

			// B is a voter again, in the partitions and in the control group.
			f.killProcesses(nodeA)
			requireFullService(org)
		})
	}
}

// requireFullService requires that writes, reads and a whole rebuild succeed.
func requireFullService(org *organization) {
	org.t.Helper()
	org.writeRange(8, 28, org.newChange)
	org.requireStoredDocuments()
	org.requireActiveAnswers(oldGeneration)
	org.buildNewGeneration()
	org.cutOver()
	org.requireActiveAnswers(newGeneration)
}

func TestProcessRestartNeedsNoPeer(t *testing.T) {
	f := startParallelFixture(t, localcluster.Config{PartitionCount: 2})
	nodeA, nodeB, nodeC := f.Nodes[0], f.Nodes[1], f.Nodes[2]
	org := f.newOrganization("acme")
	org.loadDocuments(20)
	isolateNode(f, nodeC)
	org.writeOperations(org.newRevocation(formatID(3)))
	f.killProcesses(nodeA, nodeB)
	f.injectBugs(f.GetProcesses())
	f.restartProcesses(nodeB)

	org.requireActiveAnswers(oldGeneration)
	requireFullService(org)
}

func TestEmptyDiskRejoinsWithBothGenerations(t *testing.T) {
	testcluster.MarkLongTest(t)
	f := startParallelFixture(t, localcluster.Config{SplitOrgs: map[string]int{"acme": 2}})
	org := f.newOrganization("acme")
	org.loadDocuments(500)
	f.buildNewGeneration()
	f.cutOver()

	// Replacing every disk in turn leaves no byte of the original ones.
	for i, node := range f.Nodes {
		f.killProcesses(node)
		require.NoError(t, os.RemoveAll(node.DataDirectory))
		org.writeRange(i*100, i*100+50, org.newChange)
		f.restartProcesses(node)
		f.runOnReplica(node, func(api *client.Client) {
			org.requireReferenceAnswers(api, newGeneration, true)
			org.requireReferenceAnswers(api, oldGeneration, false)
		})
		f.waitUntilHealthy()
	}
	org.requireStoredDocuments()
	f.rollBack()
	org.requireActiveAnswers(oldGeneration)
}

func TestClusterCheckWaitsForIndexesOfReplacedDisk(t *testing.T) {
	f := startParallelFixture(t, localcluster.Config{PartitionCount: 1})
	f.newOrganization("acme").loadDocuments(100)
	f.buildNewGeneration()
	node := f.Nodes[2]
	f.injectBugs(f.Nodes[2:], fault.StallScan)
	f.killProcesses(node)
	require.NoError(t, os.RemoveAll(node.DataDirectory))
	f.restartProcesses(node)
	waitUntil(t, "only the new replica's indexes are missing", func() error {
		cluster, err := f.api.GetCluster(t.Context())
		if err != nil {
			return err
		}
		replicas := cluster.Partitions[0].Replicas
		unhealthy := slices.DeleteFunc(slices.Clone(replicas), func(replica client.Replica) bool { return replica.Healthy })
		if !cluster.Control.Healthy || len(unhealthy) != 1 || unhealthy[0].Address != node.Address || unhealthy[0].State != "indexing" {
			return fmt.Errorf("replicas are %+v", replicas)
		}
		return nil
	})
	runCommand(t, 1, "cluster", "--check", "--data-dir", f.Directory)

	f.injectBugs(f.Nodes[2:])
	f.waitUntilHealthy()
	verification, err := f.api.VerifyGeneration(t.Context(), newGeneration)
	if err != nil || !verification.Passed {
		t.Fatalf("the first gate on a healthy cluster returned %+v (error %v)", verification, err)
	}
}

// writeUntilLogsAreTruncated writes until none of nodes can send earlier records from its log.
func writeUntilLogsAreTruncated(f *fixture, nodes []*localcluster.Process) {
	f.t.Helper()
	filler := f.newOrganization("filler")
	writeFiller := func() {
		// One token: cheap to index, and too large for the log to copy forward instead of truncating.
		body := make([]byte, 256<<10)
		for i := range body {
			body[i] = 'a' + byte(filler.random.IntN(26))
		}
		put := filler.newPut("attachment")
		put.Body = string(body)
		filler.writeOperations(put)
	}
	for range 16 {
		writeFiller()
	}
	var segmentPaths []string
	for _, node := range nodes {
		paths, err := filepath.Glob(filepath.Join(node.DataDirectory, "state", "log", "*.wal"))
		if len(paths) == 0 {
			f.t.Fatalf("%s has no log segment (error %v)", node.Name, err)
		}
		segmentPaths = append(segmentPaths, paths...)
	}
	waitUntil(f.t, "the current log segments are deleted", func() error {
		writeFiller()
		for _, path := range segmentPaths {
			if _, err := os.Stat(path); err == nil {
				return fmt.Errorf("%s exists", path)
			}
		}
		return nil
	})
}

func TestLongAbsenceIsRepairedBySnapshot(t *testing.T) {
	f := startParallelFixture(t, localcluster.Config{PartitionCount: 1, NodeArguments: []string{"--log-retention-mib", "1"}})
	org := f.newOrganization("acme")
	org.loadDocuments(300)
	absent := f.Nodes[2]
	f.runOnReplica(absent, func(api *client.Client) { org.requireReferenceAnswers(api, oldGeneration, true) })
	f.killProcesses(absent)

	// The absent node misses deletes, revocations, synonyms, a whole rebuild and a cutover.
	writeExpansionTickets(f, "other", time.Now())
	org.writeRange(100, 400, org.newChange)
	f.buildNewGeneration()
	f.cutOver()
	writeUntilLogsAreTruncated(f, f.Nodes[:2])

	f.restartProcesses(absent)
	requireCurrentAnswers := func(api *client.Client) {
		org.requireReferenceAnswers(api, newGeneration, true)
		org.requireReferenceAnswers(api, oldGeneration, false)
		require.Len(t, searchUntilFresh(&fixture{t: t, ctx: f.ctx, api: api}, "other", client.SearchRequest{Query: "sso"}).Hits, 1)
	}
	f.runOnReplica(absent, requireCurrentAnswers)
	waitForOutput(t, absent, "restored snapshot")

	// The snapshot is durable, and the replica makes a majority.
	f.killProcesses(absent, f.Nodes[0])
	f.restartProcesses(absent)
	org.writeRange(0, 20, org.newChange)
	f.runOnReplica(absent, requireCurrentAnswers)
	org.requireStoredDocuments()
}

func TestRecoverContinuesAfterLossOfMajority(t *testing.T) {
	f := startParallelFixture(t, localcluster.Config{PartitionCount: 2})
	org := f.newOrganization("acme")
	org.loadDocuments(50)
	reachableNode, lost := f.Nodes[0], f.Nodes[1:]
	f.runOnReplica(reachableNode, func(api *client.Client) { org.requireReferenceAnswers(api, oldGeneration, true) })

	arguments := append([]string{"recover", "--accept-data-loss", "--lost", lost[0].Address + "," + lost[1].Address}, f.GetJoinArguments()...)
	if output, err := f.RunCommand(f.ctx, arguments...); err == nil {
		t.Fatalf("recover accepted running nodes as lost:\n%s", output)
	}
	f.killProcesses(lost...)
	output, err := f.RunCommand(f.ctx, arguments...)
	require.NoError(t, err)
	if !strings.Contains(output, "revoked users can read documents again") {
		t.Fatalf("the output does not say what may be lost:\n%s", output)
	}
	requireFullService(org)

	for _, node := range lost {
		require.NoError(t, os.RemoveAll(node.DataDirectory))
	}
	f.restartProcesses(lost...)
	f.waitUntilHealthy()
	f.runOnEachReplica(func(api *client.Client) { org.requireReferenceAnswers(api, newGeneration, true) })
}
