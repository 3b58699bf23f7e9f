package e2e

import (
	"archive/zip"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/genswitch/genswitch/client"
	"github.com/genswitch/genswitch/internal/base/ctxtime"
	"github.com/genswitch/genswitch/internal/cli/localcluster"
	"github.com/genswitch/genswitch/internal/testing/testcluster"
)

// An archive holds the data directory of a one-node cluster, its layout, and the writes that produced it.
const (
	archiveDirectory   = "testdata/data_directories"
	operationsFileName = "operations.json"
	archivedOrg        = "acme"
	// archivedBasePort is fixed, because the data holds the node's address. ReservePorts never chooses it.
	archivedBasePort = 7790
)

var dataDirectoryName = flag.String("data-directory-name", "", "make TestWriteDataDirectory write the archive of this name")

// startSingleNode starts or restarts the cluster in directory, once no other run of the test has its ports.
func startSingleNode(t *testing.T, binary, directory string) *fixture {
	t.Helper()
	// The TCP ports are free while a cluster starts or restarts. The lock is a UDP port, since runs may differ in TMPDIR.
	var lock net.PacketConn
	require.NoError(t, ctxtime.RetryUntilSuccess(t.Context(), pollInterval, func() (err error) {
		lock, err = net.ListenPacket("udp4", fmt.Sprint("127.0.0.1:", archivedBasePort))
		return err
	}))
	t.Cleanup(func() { require.NoError(t, lock.Close()) })
	config := localcluster.Config{
		Binary: binary, DataDirectory: directory, StartTimeout: conditionTimeout, BasePort: archivedBasePort,
		NodeCount: 1, RouterCount: 1, PartitionCount: 2, SplitOrgs: map[string]int{archivedOrg: 2},
	}
	var cluster *localcluster.Cluster
	isPortTaken := func(err error) bool { return errors.Is(err, localcluster.ErrPortsInUse) }
	require.NoError(t, retryWhile(t.Context(), isPortTaken, func() (err error) {
		cluster, err = localcluster.Start(t.Context(), config)
		return err
	}))
	t.Cleanup(func() { require.NoError(t, cluster.Stop()) })
	f := connectFixture(t, cluster.GetRouterURLs(), cluster.Token)
	f.Cluster = cluster
	return f
}

// The archives share their ports, so they run one after another.
func TestDataDirectoriesOfEarlierVersionsOpen(t *testing.T) {
	testcluster.RunInParallel(t)
	paths, err := filepath.Glob(filepath.Join(archiveDirectory, "*.zip"))
	if err != nil || len(paths) == 0 {
		t.Fatalf("%s has no archive: %v", archiveDirectory, err)
	}
	for _, path := range paths {
		t.Run(filepath.Base(path), func(t *testing.T) {
			directory := extractArchive(t, path)
			runCommand(t, 0, "credentials", "create", filepath.Join(directory, localcluster.CredentialsDirectoryName))
			var operations []client.Operation
			encoded, err := os.ReadFile(filepath.Join(directory, operationsFileName))
			require.NoError(t, errors.Join(err, json.Unmarshal(encoded, &operations)))

			f := startSingleNode(t, testcluster.GetBinary(t), directory)
			org := f.newOrganization(archivedOrg)
			org.recordOperations(operations...)
			org.requireStoredDocuments()
			org.requireActiveAnswers(newGeneration)

			// The delete's tombstone still supersedes the first put, and the rollback target is current.
			_, err = callUntilAnswered(f.ctx, func() (*client.BulkResponse, error) { return f.api.WriteBulk(f.ctx, operations[1:2]) })
			require.NoError(t, err)
			org.writeOperations(org.newPut("written-later"))
			f.rollBack()
			org.requireStoredDocuments()
			org.requireActiveAnswers(oldGeneration)
		})
	}
}

func TestWriteDataDirectory(t *testing.T) {
	if *dataDirectoryName == "" {
		t.Skip("needs the flag -data-directory-name")
	}
	directory := testcluster.CreateDirectory(t)
	f := startSingleNode(t, testcluster.GetBinary(t), directory)
	org := f.newOrganization(archivedOrg)
	var operations []client.Operation
	writeRange := func(start, end int, newOperation func(index int) client.Operation) {
		org.writeRange(start, end, func(index int) client.Operation {
			operations = append(operations, newOperation(index))
			return operations[len(operations)-1]
		})
	}
	writeRange(0, 300, func(index int) client.Operation { return org.newPut(formatID(index)) })
	writeRange(0, 40, org.newChange)
	f.buildNewGeneration()
	f.cutOver()
	// A split flushes the store. SIGKILL then leaves changes that only the log holds.
	_, err := callUntilAnswered(f.ctx, func() (any, error) { return f.api.SplitOrg(f.ctx, archivedOrg, 4) })
	require.NoError(t, err)
	writeRange(40, 80, org.newChange)
	f.writeArchive(filepath.Join(archiveDirectory, *dataDirectoryName+".zip"), t.TempDir(), operationsFileName, operations)
}

func extractArchive(t *testing.T, path string) (directory string) {
	directory = testcluster.CreateDirectory(t)
	archive, err := zip.OpenReader(path)
	require.NoError(t, err)
	require.NoError(t, errors.Join(os.CopyFS(directory, archive), archive.Close()))
	return directory
}

// writeArchive kills the node, and archives its data directory, the files of staging, and record as recordName.
func (f *fixture) writeArchive(path, staging, recordName string, record any) {
	t, node := f.t, f.Nodes[0]
	f.killProcesses(node)
	for name, value := range map[string]any{recordName: record, "layout.json": f.Layout} {
		encoded, err := json.Marshal(value)
		require.NoError(t, errors.Join(err, os.WriteFile(filepath.Join(staging, name), encoded, 0o600)))
	}
	require.NoError(t, os.CopyFS(filepath.Join(staging, node.Name), os.DirFS(node.DataDirectory)))

	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o644)
	require.NoError(t, err)
	archive := zip.NewWriter(file)
	require.NoError(t, errors.Join(archive.AddFS(os.DirFS(staging)), archive.Close(), file.Close()))
}
