package e2e

import (
	"encoding/json"
	"errors"
	"maps"
	neturl "net/url"
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/genswitch/genswitch/client"
	"github.com/genswitch/genswitch/internal/cli/localcluster"
	"github.com/genswitch/genswitch/internal/testing/testcluster"
)

func TestRepositoryRestoresDataGenerationsAndErasures(t *testing.T) {
	directory := t.TempDir()
	url := "file://" + directory
	source := startParallelFixture(t, allowBackups(localcluster.Config{RouterCount: 1, PartitionCount: 2}, url))
	target := startFixture(t, allowBackups(localcluster.Config{NodeCount: 4, RouterCount: 1, PartitionCount: 3}, url))
	shop, erased := source.newOrganization("shop"), source.newOrganization("erased")
	shop.loadDocuments(60)
	erased.loadDocuments(20)
	require.Equal(t, []any{true, int64(80)}, describeBackup(source.runBackupCommand(0, "create", url)))
	earlier := *shop
	earlier.documents, earlier.deleted, earlier.revoked = maps.Clone(shop.documents), nil, nil

	shop.splitInto(2)
	shop.writeRange(0, 20, shop.newChange)
	source.buildNewGeneration()
	source.cutOver()
	token, _ := source.createToken(client.CreateTokenRequest{Role: client.RoleAdmin})
	require.Equal(t, []any{false, int64(20)}, describeBackup(source.runBackupCommand(0, "create", url)))
	require.Equal(t, true, describeBackup(source.runBackupCommand(0, "create", url, "--full"))[0])

	// Backup 4 omits both copies, and backup 5 adds the one that has been activated.
	for _, name := range []string{"shop-copy", "canceled"} {
		source.runClientCommand(0, "", "restore", url, "--org", "shop", "--as", name, "--backup", "1")
	}
	erased.eraseOrg()
	require.Contains(t, source.runClientCommand(3, "", "restore", url, "--org", "erased", "--as", "other"), client.CodeOrgErased)
	chunks, err := filepath.Glob(filepath.Join(directory, "chunks", "backups", "*1", "*"))
	require.NoError(t, err)
	require.NoError(t, os.Link(chunks[0], chunks[0]+".1.tmp"))
	require.Equal(t, 40, countStoredLines(t, url)["erased"])
	require.Equal(t, []any{false, int64(0)}, describeBackup(source.runBackupCommand(0, "create", url)))
	require.Zero(t, countStoredLines(t, url)["erased"])
	require.NoFileExists(t, chunks[0]+".1.tmp")
	source.runClientCommand(0, "", "restore", "activate", "--org", "shop-copy")
	source.runClientCommand(0, "", "restore", "cancel", "--org", "canceled")
	earlier.requireRestored(source, "shop-copy", newGeneration)
	shop.requireRestored(source, "shop", newGeneration)
	source.runBackupCommand(0, "create", url)

	// Backup 1 precedes the erasure and the cutover.
	require.Contains(t, target.runClientCommand(0, "", "restore", url, "--backup", "1"), " 61 ")
	target.requireClosed("shop")
	target.runClientCommand(0, "", "restore", "cancel")
	target.newOrganization("erased").requireErased()
	require.Zero(t, source.runBackupCommand(0, "prune", url, "--keep", "1h").BackupCount)
	require.EqualValues(t, 2, source.runBackupCommand(0, "prune", url, "--keep", "0").BackupCount)
	require.NoDirExists(t, filepath.Dir(chunks[0]))
	require.Contains(t, target.runClientCommand(3, "", "restore", url, "--backup", "2"), "pruned")
	require.EqualValues(t, 3, target.runBackupCommand(0, "verify", url).BackupCount)

	// The target has another scheme under the name of the source's active generation.
	require.NoError(t, discardResult(target.api.CreateGeneration(target.ctx, client.CreateGenerationRequest{Name: newGeneration, Scheme: json.RawMessage(schemeByGeneration[oldGeneration])})))
	target.runClientCommand(0, "", "restore", url, "--activate")
	requireEqualRegisters(source, target)
	shop.requireRestored(target, "shop", newGeneration)
	target.rollBack()
	shop.requireRestored(target, "shop", oldGeneration)
	requireCode(t, discardResult(target.connectWithToken(token, target.GetRouterURLs()...).GetRoute(target.ctx)), client.CodeUnauthenticated)

	// The target changes the source's repository only to bring its own erasures there.
	require.Contains(t, target.runClientCommand(3, "", "backup", "create", url), "its own URL")
	require.Contains(t, target.runClientCommand(3, "", "backup", "prune", url, "--keep", "0"), "its own URL")
	require.Contains(t, target.runClientCommand(3, "", "backup", "erase", url, "--org", "shop"), "has not been erased")
	target.newOrganization("shop").eraseOrg()
	target.runBackupCommand(0, "erase", url, "--org", "shop")
	require.ElementsMatch(t, []string{"", "shop-copy"}, slices.Collect(maps.Keys(countStoredLines(t, url))))
}

func TestResumedAndReplacedRepositoriesLoseNothing(t *testing.T) {
	directory := t.TempDir()
	url, secondURL := "file://"+directory+"/first", "file://"+directory+"/second"
	testcluster.RunInParallel(t)
	source, target := startSingleNodeWithBackups(t), startSingleNodeWithBackups(t)
	shop := source.newOrganization("shop")
	shop.loadDocuments(5)
	source.runBackupCommand(0, "create", url)

	// The backup omits the copy, and fails just before its commit. It resumes after the activation.
	source.runClientCommand(0, "", "restore", url, "--org", "shop", "--as", "copy")
	source.runBackupCommand(0, "create", secondURL)
	require.NoError(t, os.RemoveAll(directory+"/second/backups"))
	source.runClientCommand(0, "", "restore", "activate", "--org", "copy")
	assert.Equal(t, []any{true, int64(10)}, describeBackup(source.runBackupCommand(0, "create", secondURL)))

	// A node was killed while it wrote a chunk of a base, which is still unfinished at the erasure.
	temporaryPath := directory + "/second/chunks/bases/000000000002/0000000000000001.1.tmp"
	require.NoError(t, errors.Join(os.MkdirAll(filepath.Dir(temporaryPath), 0o700), os.WriteFile(temporaryPath, nil, 0o600)))
	source.newOrganization("copy").eraseOrg()
	source.runBackupCommand(0, "create", secondURL)
	assert.NoFileExists(t, temporaryPath)

	// The target has backup 1 of a repository that has since been deleted and created again.
	target.runClientCommand(0, "", "restore", url)
	require.NoError(t, os.RemoveAll(directory+"/first"))
	shop.writeRange(0, 5, shop.newChange)
	source.buildNewGeneration()
	source.cutOver()
	source.rollBack()
	source.runBackupCommand(0, "create", url)
	require.Contains(t, target.runClientCommand(1, "", "restore", url, "--activate"), "has been replaced")
	target.runClientCommand(0, "", "restore", "cancel")
	target.runClientCommand(0, "", "restore", url, "--activate")
	requireEqualRegisters(source, target)
	route, err := target.api.GetRoute(target.ctx)
	require.NoError(t, err)
	require.True(t, route.RolledBack && route.RollbackTargetRejected, "route=%+v", route)
}

func TestPruningDuringAVerificationIsNoDamage(t *testing.T) {
	directory := t.TempDir()
	url, manifestPath := "file://"+directory, directory+"/backups/999999999998-1"
	testcluster.RunInParallel(t)
	f := startSingleNodeWithBackups(t)
	f.runBackupCommand(0, "create", url)
	f.runBackupCommand(0, "create", url, "--full")
	// The verification waits in its read of the first manifest until the pipe is closed.
	require.NoError(t, errors.Join(os.Remove(manifestPath), syscall.Mkfifo(manifestPath, 0o600)))
	verified := make(chan error, 1)
	go func() { verified <- discardResult(runJSONCommand[client.BackupTask](f, 0, "backup", "verify", url)) }()
	var pipe *os.File
	waitUntil(t, "the verification reads the manifest", func() (err error) {
		pipe, err = os.OpenFile(manifestPath, os.O_WRONLY|syscall.O_NONBLOCK, 0)
		return err
	})
	require.NoError(t, os.Remove(manifestPath))
	f.runBackupCommand(0, "prune", url, "--keep", "0")
	require.NoError(t, pipe.Close())
	require.NoError(t, <-verified)
}

func startSingleNodeWithBackups(t *testing.T) *fixture {
	cluster := testcluster.Start(t, allowBackups(localcluster.Config{NodeCount: 1, RouterCount: 1, PartitionCount: 1}, "file:///"))
	f := connectFixture(t, cluster.GetRouterURLs(), cluster.Token)
	f.Cluster = cluster
	return f
}

func describeBackup(task client.BackupTask) []any {
	return []any{task.Backup.Full, task.Backup.LineCount}
}

func TestBackupRefusesMistakenURLs(t *testing.T) {
	root := t.TempDir()
	f := startParallelFixture(t, allowBackups(localcluster.Config{RouterCount: 1, PartitionCount: 1}, "file://"+root+"/allowed"))
	require.NoError(t, os.MkdirAll(filepath.Join(root, "allowed", "used"), 0o700))
	require.NoError(t, os.WriteFile(filepath.Join(root, "allowed", "used", "notes"), []byte("text"), 0o600))
	for url, expected := range map[string]string{"/allowed-not": "--backup-root", "": "--backup-root", "/allowed/used": "neither empty nor a repository"} {
		require.Contains(t, f.runClientCommand(3, "", "backup", "create", "file://"+root+url), expected)
		require.Contains(t, f.runClientCommand(3, "", "backup", "schedule", "file://"+root+url, "--every", "1h"), expected)
	}
	url := "file://" + root + "/allowed/new"
	for _, arguments := range [][]string{{"restore", url}, {"backup", "list", url}, {"backup", "verify", url}} {
		require.Contains(t, f.runClientCommand(3, "", arguments...), "has no backups")
	}
	for _, arguments := range [][]string{
		{"backup", "create", root}, {"backup", "prune", url}, {"backup", "schedule", url}, {"backup", "schedule", url, "--every", "1500ms"},
		{"restore", url, "--as", "copy"}, {"restore", url, url}, {"restore", "full.ndjson", "--follow"}, {"restore", url, "--follow", "--activate"},
	} {
		f.runClientCommand(2, "", arguments...)
	}
	for _, request := range []client.BackupTaskRequest{{URL: url}, {Action: "prune", URL: url}, {Action: "verify", URL: url, Full: true}, {Action: "create", URL: url + "/../.."}} {
		requireCode(t, discardResult(f.api.StartBackupTask(f.ctx, "task", request)), client.CodeInvalidRequest)
	}
	_, orgAdmin := f.createToken(client.CreateTokenRequest{Role: client.RoleAdmin, Orgs: []string{"shop"}})
	requireCode(t, discardResult(orgAdmin.StartBackupTask(f.ctx, "task", client.BackupTaskRequest{Action: "create", URL: url})), client.CodeForbidden)
	// No refusal has created a file or closed the cluster.
	require.Len(t, listFiles(root), 1)
	f.newOrganization("shop").loadDocuments(1)

	// One node has lost its root.
	node := f.Nodes[0]
	node.Argv[slices.Index(node.Argv, "--backup-root")+1] = "file://" + root + "/other"
	f.restartProcesses(node)
	f.waitUntilHealthy()
	require.Contains(t, f.runClientCommand(3, "", "backup", "create", url), "--backup-root")
}

// The repository has a base, increments, an erasure and a pruned backup in format version 1. The export is of the same cluster.
func TestRepositoryOfFirstFormatRestores(t *testing.T) {
	directory, err := filepath.Abs("testdata/repositories/1")
	require.NoError(t, err)
	testcluster.RunInParallel(t)
	f := startSingleNodeWithBackups(t)
	f.runClientCommand(0, "", "restore", (&neturl.URL{Scheme: "file", Path: directory}).String(), "--activate")
	require.Equal(t, readBackupStates(t, directory+".ndjson"), readBackupStates(t, f.exportBackup("")))
}
