package e2e

import (
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/genswitch/genswitch/client"
	"github.com/genswitch/genswitch/internal/testing/testcluster"
)

// removeChunk deletes the only chunk of a backup, and returns a function that puts it back.
func removeChunk(t *testing.T, directory string, sequence int) (restoreChunk func()) {
	paths, err := filepath.Glob(fmt.Sprintf("%s/chunks/backups/%012d/*", directory, sequence))
	require.NoError(t, err)
	require.Len(t, paths, 1)
	savedPath := filepath.Join(t.TempDir(), "chunk")
	require.NoError(t, os.Rename(paths[0], savedPath))
	return func() { require.NoError(t, os.Rename(savedPath, paths[0])) }
}

func (f *fixture) getOnlyRestore() client.Restore {
	restores, err := f.api.ListRestores(f.ctx)
	require.NoError(f.t, err)
	require.Len(f.t, restores, 1)
	return restores[0]
}

func TestStandbyOpensWithAnOlderBackupOnlyOnRequestOrWithoutItsRepository(t *testing.T) {
	testcluster.RunInParallel(t)
	directory := filepath.Join(t.TempDir(), "search")
	url := "file://" + directory
	primary, repaired, forced, isolated := startSingleNodeWithBackups(t), startSingleNodeWithBackups(t), startSingleNodeWithBackups(t), startSingleNodeWithBackups(t)
	shop := primary.newOrganization("shop")
	shop.loadDocuments(5)
	primary.runBackupCommand(0, "create", url)
	standbys := []*fixture{repaired, forced, isolated}
	for _, standby := range standbys {
		standby.runClientCommand(0, "", "restore", url, "--backup", "1")
	}
	shop.writeRange(0, 5, shop.newChange)
	primary.runBackupCommand(0, "create", url)
	restoreChunk := removeChunk(t, directory, 2)
	for _, standby := range standbys {
		require.NoError(t, discardResult(standby.api.CreateRestoreFromSource(standby.ctx, standby.getOnlyRestore().ID, "", client.RestoreSource{URL: url, Follow: true})))
		require.Contains(t, standby.runClientCommand(3, "", "restore", "activate"), "genswitch restore "+url+" --backup 1 --activate")
		standby.requireClosed("shop")
	}
	require.Contains(t, repaired.runClientCommand(3, "", "restore", url, "--backup", "2", "--activate"), "keeps following")

	require.NoError(t, os.Rename(directory, directory+".lost"))
	require.Contains(t, forced.runClientCommand(0, "", "restore", url, "--backup", "1", "--activate"), "active")
	require.Contains(t, isolated.runClientCommand(0, "", "restore", "activate"), "later backups may be missing")
	require.NoError(t, os.Rename(directory+".lost", directory))
	restoreChunk()
	require.Contains(t, repaired.runClientCommand(0, "", "restore", "activate"), "backup 2 of")
	requireEqualRegisters(primary, repaired)
}

func TestRestoreOfALaterChainIgnoresTheDamageOfAnEarlierOne(t *testing.T) {
	testcluster.RunInParallel(t)
	directory := t.TempDir()
	url, source, target := "file://"+directory, startSingleNodeWithBackups(t), startSingleNodeWithBackups(t)
	source.newOrganization("shop").loadDocuments(5)
	source.runBackupCommand(0, "create", url)
	removeChunk(t, directory, 1)
	require.Contains(t, target.runClientCommand(1, "", "restore", url, "--activate"), "is missing")
	source.runBackupCommand(0, "create", url, "--full")
	target.runClientCommand(0, "", "restore", url, "--activate")
	requireEqualRegisters(source, target)
}

func TestLateBackupRequestsUndoNothing(t *testing.T) {
	testcluster.RunInParallel(t)
	url, f, standby := "file://"+t.TempDir(), startSingleNodeWithBackups(t), startSingleNodeWithBackups(t)
	// newCommand returns a request that is issued now.
	newCommand := func(f *fixture, method, path, body string) rawCommand {
		routerURL := f.GetRouterURLs()[0]
		return rawCommand{method, routerURL + path, body, f.requireStatus(http.StatusOK, rawCommand{method: http.MethodGet, url: routerURL + "/v1/route"}), ""}
	}
	requireRefusal := func(f *fixture, late rawCommand) {
		f.requireStatus(http.StatusConflict, late)
		late.sequence = ""
		f.requireStatus(http.StatusPreconditionRequired, late)
	}
	runTask := func(command rawCommand, id string) (task *client.BackupTask) {
		for f.queueRequest(command)(); task == nil || !task.Done; {
			var err error
			task, err = callUntilAnswered(f.ctx, func() (*client.BackupTask, error) { return f.api.GetBackupTask(f.ctx, id) })
			require.NoError(t, err)
		}
		return task
	}
	f.runBackupCommand(0, "create", url)

	pruneBody := fmt.Sprintf(`{"action": "prune", "url": %q, "keep_seconds": 0}`, url)
	abandoned, repeated := newCommand(f, http.MethodPut, "/v1/backup-tasks/abandoned", pruneBody), newCommand(f, http.MethodPut, "/v1/backup-tasks/repeated", pruneBody)
	repeated.sequence = ""
	require.Empty(t, runTask(repeated, "repeated").Failure)
	f.runBackupCommand(0, "create", url, "--full")
	f.restartProcesses(f.Nodes...)
	require.EqualValues(t, 2, f.runBackupCommand(0, "verify", url).BackupCount)
	require.Empty(t, runTask(repeated, "repeated").Failure)
	require.Equal(t, client.CodeEpochConflict, runTask(abandoned, "abandoned").FailureCode)
	require.EqualValues(t, 2, f.runBackupCommand(0, "verify", url).BackupCount)

	lateChange := newCommand(f, http.MethodPut, "/v1/backup-schedules", fmt.Sprintf(`{"url": %q, "interval_seconds": 2, "keep_seconds": 2}`, url))
	lateStop := newCommand(f, http.MethodDelete, "/v1/backup-schedules?url="+url, "")
	f.runClientCommand(0, "", "backup", "schedule", url, "--every", "1h")
	requireRefusal(f, lateChange)
	requireRefusal(f, lateStop)
	require.Regexp(t, `1h0m0s +all`, f.runClientCommand(0, "", "backup", "schedule"))

	creation := newCommand(standby, http.MethodPut, "/v1/restores/first", fmt.Sprintf(`{"source": {"url": %q}}`, url))
	standby.requireStatus(http.StatusAccepted, creation)
	standby.runClientCommand(0, "", "restore", url, "--follow")
	requireRefusal(standby, creation)
	require.True(t, standby.getOnlyRestore().Source.Follow)
}

func TestErasuresReachLoadedRestoresAndLaterBackups(t *testing.T) {
	testcluster.RunInParallel(t)
	url, former, promoted, loaded := "file://"+t.TempDir(), startSingleNodeWithBackups(t), startSingleNodeWithBackups(t), startSingleNodeWithBackups(t)
	for _, org := range []string{"early", "late", "shop"} {
		former.newOrganization(org).loadDocuments(2)
	}
	former.runBackupCommand(0, "create", url)
	loaded.runClientCommand(0, "", "restore", url)
	former.runClientCommand(0, "", "restore", url, "--org", "early", "--as", "renamed")
	former.newOrganization("early").eraseOrg()
	former.runBackupCommand(0, "create", url)
	former.runBackupCommand(0, "create", url, "--full")
	former.runClientCommand(0, "", "restore", "activate", "--org", "renamed")
	former.newOrganization("renamed").loadDocuments(1)
	require.Contains(t, promoted.runClientCommand(3, "", "restore", url, "--org", "early", "--as", "copy"), client.CodeOrgErased)

	promoted.runClientCommand(0, "", "restore", url, "--activate")
	promoted.newOrganization("late").eraseOrg()
	promoted.runBackupCommand(0, "erase", url, "--org", "late")
	former.runBackupCommand(0, "create", url)
	former.runBackupCommand(0, "create", url, "--full")
	require.Zero(t, countStoredLines(t, url)["late"])
	former.runBackupCommand(0, "prune", url, "--keep", "0")
	require.Contains(t, loaded.runClientCommand(0, "", "restore", "activate"), "backup 1 of")
	loaded.newOrganization("early").requireErased()
	loaded.newOrganization("late").requireErased()
}

func TestStandbyKeepsItsGenerationsAndItsSchedule(t *testing.T) {
	testcluster.RunInParallel(t)
	url, newURL, primary, standby := "file://"+t.TempDir(), "file://"+t.TempDir(), startSingleNodeWithBackups(t), startSingleNodeWithBackups(t)
	primary.newOrganization("shop").loadDocuments(2)
	primary.buildNewGeneration()
	primary.cutOver()
	primary.runBackupCommand(0, "create", url)
	standby.runClientCommand(0, "", "restore", url)
	require.Contains(t, standby.runClientCommand(3, "", "rollback", "--from", newGeneration), client.CodeRestoreConflict)

	standby.runClientCommand(0, "", "backup", "schedule", newURL, "--every", "1h")
	standby.runClientCommand(0, "", "restore", "cancel")
	standby.runClientCommand(0, "", "restore", url, "--activate")
	waitUntil(t, "the promoted cluster has a backup", func() error {
		return discardResult(runJSONCommand[client.BackupTask](standby, 0, "backup", "verify", newURL))
	})
	list, err := standby.api.ListBackups(standby.ctx, newURL, 0, 10)
	require.NoError(t, err)
	require.EqualValues(t, 2, list.Backups[len(list.Backups)-1].LineCount)
}

func TestCanceledRestoreKeepsNoErasureFromASchedule(t *testing.T) {
	testcluster.RunInParallel(t)
	url, f := "file://"+t.TempDir(), startSingleNodeWithBackups(t)
	require.NoError(t, discardResult(f.api.CreateRestore(f.ctx, "trial", "")))
	f.runClientCommand(0, "", "restore", "cancel")
	f.newOrganization("shop").loadDocuments(2)
	f.runBackupCommand(0, "create", url)
	f.newOrganization("shop").eraseOrg()
	f.runClientCommand(0, "", "backup", "schedule", url, "--every", "1s")
	waitUntil(t, "the schedule has removed the lines", func() error {
		if count := countStoredLines(t, url)["shop"]; count > 0 {
			return fmt.Errorf("%d lines are stored", count)
		}
		return nil
	})
}
