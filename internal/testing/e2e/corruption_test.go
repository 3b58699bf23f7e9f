package e2e

import (
	"errors"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/genswitch/genswitch/client"
	"github.com/genswitch/genswitch/internal/cli/localcluster"
	"github.com/genswitch/genswitch/internal/testing/testcluster"
)

// listStateFiles returns the files under a subdirectory of a node's state whose names end with suffix.
func listStateFiles(node *localcluster.Process, subdirectory, suffix string) (paths []string) {
	for path := range listFiles(filepath.Join(node.DataDirectory, "state", subdirectory)) {
		if strings.HasSuffix(path, suffix) {
			paths = append(paths, path)
		}
	}
	return paths
}

// flipBits damages the first half of a file in many places, but not its header.
func flipBits(t *testing.T, path string) {
	t.Helper()
	const headerBytes, strideBytes = 4096, 97
	content, err := os.ReadFile(path)
	require.NoError(t, err)
	// A log segment may be preallocated.
	usedBytes := len(strings.TrimRight(string(content), "\x00"))
	for offset := min(usedBytes/4, headerBytes); offset < usedBytes/2; offset += strideBytes {
		content[offset] ^= 1
	}
	require.NoError(t, os.WriteFile(path, content, 0o600))
}

func getNodeID(f *fixture, node *localcluster.Process) string {
	f.t.Helper()
	cluster, err := callUntilAnswered(f.ctx, func() (*client.Cluster, error) { return f.api.GetCluster(f.ctx) })
	require.NoError(f.t, err)
	return cluster.Nodes[slices.IndexFunc(cluster.Nodes, func(other client.Node) bool { return other.Address == node.Address })].ID
}

func TestCorruptionIsRepairedWithoutAWrongAnswer(t *testing.T) {
	testcluster.MarkLongTest(t)
	tests := []struct {
		name, subdirectory, suffix string
		// keepsIdentity means that the node repairs itself. Otherwise it rejoins and copies its peers.
		keepsIdentity bool
	}{
		{"segments", "replicas/segments", ".seg", true},
		{"log", "log", ".wal", false},
		{"store tables", "replicas/store", ".sst", false},
		{"store texts", "replicas/store", ".text", true},
	}
	t.Parallel()
	for _, test := range tests {
		t.Run(test.name, func(t *testing.T) {
			f := startParallelFixture(t, localcluster.Config{PartitionCount: 1, NodeArguments: []string{"--log-retention-mib", "1"}})
			org := f.newOrganization("acme")
			org.loadDocuments(400)
			org.writeRange(0, 100, org.newChange)
			f.buildNewGeneration()
			f.cutOver()
			damaged := f.Nodes[1]
			requireCurrentAnswers := func(api *client.Client) {
				org.requireReferenceAnswers(api, newGeneration, true)
				org.requireReferenceAnswers(api, oldGeneration, false)
			}
			f.runOnReplica(damaged, requireCurrentAnswers)
			originalID := getNodeID(f, damaged)

			// Until the log is truncated, a restart replays it and does not depend on the store's files.
			writeUntilLogsAreTruncated(f, []*localcluster.Process{damaged})
			require.NoError(t, damaged.Terminate())
			paths := listStateFiles(damaged, test.subdirectory, test.suffix)
			if len(paths) == 0 {
				t.Fatalf("%s has no file %s under %s", damaged.Name, test.suffix, test.subdirectory)
			}
			for _, path := range paths {
				flipBits(t, path)
			}
			f.restartProcesses(damaged)

			f.runOnReplica(damaged, requireCurrentAnswers)
			waitUntil(t, "the node has the expected identity", func() error {
				if (getNodeID(f, damaged) == originalID) != test.keepsIdentity {
					return errors.New("its first identity was " + originalID)
				}
				return nil
			})
			if test.suffix == ".text" {
				waitUntil(t, "the node has fetched a text", func() error {
					log, err := os.ReadFile(damaged.LogPath)
					if err == nil && !strings.Contains(string(log), "fetched an unreadable text from another replica") {
						return errors.New("no fetch is logged in " + damaged.LogPath)
					}
					return err
				})
			}
			f.waitUntilHealthy()

			// The repaired replica makes a majority, and passes the gate in both generations.
			f.killProcesses(f.Nodes[0])
			org.writeRange(100, 120, org.newChange)
			f.runOnReplica(damaged, requireCurrentAnswers)
			org.requireStoredDocuments()
			f.rollBack()
			f.cutOver()
		})
	}
}
