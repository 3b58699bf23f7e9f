package console

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/genswitch/genswitch/client"
	"github.com/genswitch/genswitch/internal/cli/localcluster"
	"github.com/genswitch/genswitch/internal/testing/testcluster"
)

func TestConsoleShowsSchedulesAndRestores(t *testing.T) {
	testcluster.RunInParallel(t)
	url := "file://" + t.TempDir()
	f := startProxiedConsole(t, localcluster.Config{NodeCount: 1, RouterCount: 1, PartitionCount: 1, NodeArguments: []string{"--backup-root", url}})
	f.waitForText("#backups", "No backup is scheduled")
	_, err := f.api.SetBackupSchedule(t.Context(), client.BackupSchedule{URL: url, IntervalSeconds: 3600})
	require.NoError(t, err)
	_, err = f.api.CreateRestore(t.Context(), "id", "<b>acme</b>")
	require.NoError(t, err)
	f.waitForText("#backups", "1, started")
	f.waitForText("#backups", "Restore of <b>acme</b>")
	f.saveScreenshot("backups")
}
