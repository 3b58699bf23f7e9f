package e2e

import (
	"net/http"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/genswitch/genswitch/api"
	"github.com/genswitch/genswitch/client"
	"github.com/genswitch/genswitch/internal/base/backup"
	"github.com/genswitch/genswitch/internal/cli/transfer"
	"github.com/genswitch/genswitch/internal/testing/testcluster"
)

func TestPipedChainResumesAndMayEndWithOneOrganization(t *testing.T) {
	testcluster.RunInParallel(t)
	source, target := startSingleNodeWithBackups(t), startSingleNodeWithBackups(t)
	shop := source.newOrganization("shop")
	shop.loadDocuments(5)
	full, foreign, increment := source.exportBackup(""), source.exportBackup(""), filepath.Join(t.TempDir(), "increment.ndjson")
	shop.writeRange(0, 5, shop.newChange)
	_, position, _ := strings.Cut(readBackupFile(t, full), `"position":"`)
	source.runClientCommand(0, "", "export", increment, "--org", "shop", "--after", strings.TrimRight(position, "\"}\n"))
	require.Contains(t, target.runClientCommand(1, "", "restore", full, increment), `covers organization "shop"`)

	chain := readBackupFile(t, full) + readBackupFile(t, increment)
	require.Contains(t, target.runClientCommand(1, chain[:strings.LastIndex(chain, backup.TrailerPrefix)], "restore", "-", "--org", "shop", "--activate"), "truncated")
	require.Contains(t, target.runClientCommand(3, readBackupFile(t, foreign), "restore", "-", "--org", "shop", "--activate"), "neither include nor continue")
	target.runClientCommand(0, chain, "restore", "-", "--org", "shop")
	target.runClientCommand(0, readBackupFile(t, full), "restore", "-", increment, "--org", "shop", "--activate")
	requireEqualRegisters(source, target)
}

func TestRestoredRegistersWithoutValuesReachTheFeedAndExports(t *testing.T) {
	testcluster.RunInParallel(t)
	f := startSingleNodeWithBackups(t)
	requireState := func(expected string, err error) {
		require.NoError(t, err)
		restore, err := f.api.WaitForRestore(f.ctx, "old")
		require.NoError(t, err)
		require.Equal(t, expected, restore.State)
	}
	upload := client.RestoreUpload{Number: 1, Format: backup.FeedVersion, Fingerprint: "old", StreamCount: 1}
	require.NoError(t, discardResult(f.api.CreateRestore(f.ctx, "old", "")))
	requireState(api.RestoreReceiving, discardResult(f.api.StartUpload(f.ctx, "old", upload)))
	lines := `{"op":"reset_acl","org":"shop","id":"t-1","version":1,"epoch":1}` + "\n" + `{"op":"reset_synonyms","org":"shop","version":1,"epoch":1}` + "\n"
	require.NoError(t, retryWhile(f.ctx, client.IsTransient, func() error { return f.api.UploadLines(f.ctx, "old", upload, 0, 0, []byte(lines)) }))
	requireState(api.RestoreStandby, discardResult(f.api.CommitUpload(f.ctx, "old", client.CommitUploadRequest{Number: 1, LineCount: 2, Position: "1"})))
	require.NoError(t, discardResult(transfer.ActivateRestore(f.ctx, f.api, "old")))
	require.Equal(t, http.StatusOK, f.sendRead(recordedRead{Method: http.MethodGet, Path: "/v1/changes?after="}).Status)

	require.Equal(t, http.StatusOK, f.sendRead(recordedRead{Method: http.MethodPut, Path: "/v1/orgs/shop/synonyms", Body: `{"version": 2, "sets": [["laptop", "notebook"]]}`}).Status)
	exported := readBackupFile(t, f.exportBackup(""))
	require.Contains(t, exported[strings.LastIndex(exported, `"set_synonyms"`):], `"repair_state":{"epoch":1`)
}
