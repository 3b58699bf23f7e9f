package e2e

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/genswitch/genswitch/client"
	"github.com/genswitch/genswitch/internal/base/backup"
	"github.com/genswitch/genswitch/internal/cli/localcluster"
	"github.com/genswitch/genswitch/internal/cli/transfer"
	"github.com/genswitch/genswitch/internal/testing/testcluster"
)

// buildTicketBackup returns a backup of the organization acme in which the membership of each ticket's requester follows its put and ACL.
func buildTicketBackup(t *testing.T, parentCutID, cutID string, ticketCount int) string {
	var content strings.Builder
	writer, err := backup.NewWriter(&content, backup.Header{ClusterID: "c", ParentCutID: parentCutID, CutID: cutID})
	require.NoError(t, err)
	for index := range ticketCount {
		for _, line := range []string{
			fmt.Sprintf(`{"op":"put","org":"acme","id":%q,"version":1,"body":"ticket %s"}`, formatID(index), cutID),
			fmt.Sprintf(`{"op":"set_acl","org":"acme","id":%q,"version":1,"allow":["group:g%d"]}`, formatID(index), index%10),
			fmt.Sprintf(`{"op":"add_member","org":"acme","group":"g%d","principal":"user:u%d","version":1}`, index%10, index),
		} {
			require.NoError(t, writer.WriteLine([]byte(line)))
		}
	}
	require.NoError(t, discardResult(writer.WriteTrailer()))
	return content.String()
}

// requireTicketCount counts the tickets of a backup from buildTicketBackup that match query.
func (f *fixture) requireTicketCount(query string, expected int) {
	f.t.Helper()
	var total float64
	for index := range 10 {
		body := fmt.Sprintf(`{"query": %q, "user": "u%d", "total": true}`, query, index)
		total += f.sendRead(recordedRead{Method: http.MethodPost, Path: "/v1/orgs/acme/search", Body: body}).Response["total"].(float64)
	}
	require.EqualValues(f.t, expected, total)
}

func TestInterruptedRestoreServesNothingAndResumes(t *testing.T) {
	const ticketCount = 4000
	f := startParallelFixture(t, localcluster.Config{PartitionCount: 2, SplitOrgs: map[string]int{"acme": 2}})
	path := writeBackupFile(t, "full.ndjson", buildTicketBackup(t, "", "full", ticketCount))
	_, err := f.runRestore(f.newFailingClient(3), transfer.RestoreOptions{Concurrency: 1}, path)
	require.Error(t, err)
	f.killProcesses(f.Nodes...)
	f.restartProcesses(f.Nodes...)
	require.NoError(t, discardResult(callUntilAnswered(f.ctx, func() (any, error) { return f.api.SplitOrg(f.ctx, "acme", 4) })))
	f.waitUntilHealthy()
	// `genswitch up` waits for this after a restart.
	ctx, cancel := context.WithTimeout(f.ctx, conditionTimeout)
	defer cancel()
	require.NoError(t, f.WaitUntilReady(ctx))
	f.requireClosed("acme")
	f.requireClosed("absent")
	require.Contains(t, f.runClientCommand(0, "", "restore", "status"), "6000 lines of an unfinished upload")
	require.Contains(t, f.runClientCommand(3, "", "restore", "activate"), "no complete backup")

	var requestCount atomic.Int64
	counting := f.newInterceptedClient(func(send func() (*http.Response, error)) (*http.Response, error) {
		response, err := send()
		if err == nil && response.StatusCode == http.StatusNoContent {
			requestCount.Add(1)
		}
		return response, err
	})
	summary, err := f.runRestore(counting, transfer.RestoreOptions{Concurrency: 7, Activates: true}, path)
	require.NoError(t, err)
	// The third request is repeated, since no later one has told the partitions that it succeeded. A membership causes no request of its own.
	require.EqualValues(t, 3*ticketCount-4000, summary.SentLineCount)
	require.EqualValues(t, 4, requestCount.Load())
	f.requireTicketCount("full", ticketCount)
	require.Contains(t, f.runClientCommand(3, "", "restore", path, "--activate"), "was activated here with the backup at position full.c")
	f.runClientCommand(0, "", "restore", "activate")
	require.Contains(t, f.runClientCommand(3, "", "restore", "cancel"), "cannot be canceled")
	f.buildNewGeneration()
	f.cutOver()
}

func TestRestoreChangesNothingBeforeItHasVerifiedEveryFile(t *testing.T) {
	f := startParallelFixture(t, localcluster.Config{PartitionCount: 1})
	full, increment := buildTicketBackup(t, "", "full", 3), buildTicketBackup(t, "full", "monday", 3)
	for expected, contents := range map[string][]string{
		"with checksum":           {full, strings.Replace(increment, "ticket", "ticker", 1)},
		"truncated":               {full, increment[:len(increment)/2]},
		"missing or out of order": {full, buildTicketBackup(t, "monday", "tuesday", 3)},
		"it is a full backup":     {full + full},
		"the input is empty":      {full, ""},
		"genswitch import":        {`{"op":"put","org":"acme","id":"1","version":1}`},
	} {
		arguments := []string{"restore"}
		for _, content := range contents {
			arguments = append(arguments, writeBackupFile(t, "backup.ndjson", content))
		}
		require.Contains(t, f.runClientCommand(1, "", arguments...), expected)
	}
	require.Contains(t, f.runClientCommand(3, increment, "restore", "-"), "name the full backup")
	restores, err := f.api.ListRestores(f.ctx)
	require.NoError(t, err)
	require.Empty(t, restores)

	// A file that changes after its verification is never committed, and the lines that were sent from it are not resumed.
	large := buildTicketBackup(t, "", "large", 3000)
	path := writeBackupFile(t, "large.ndjson", large)
	var isReplaced bool
	_, err = f.runRestore(f.api, transfer.RestoreOptions{Concurrency: 1, OnProgress: func(transfer.RestoreProgress) {
		if !isReplaced {
			isReplaced = true
			require.NoError(t, os.Rename(writeBackupFile(t, "damaged", strings.Replace(large, "ticket large", "ticket wrong", 1)), path))
		}
	}}, path)
	require.ErrorContains(t, err, "damaged")
	uploadBackups(f, writeBackupFile(t, "large.ndjson", large))

	// Backups may be concatenated, and have a byte order mark and CRLF.
	concatenated := "\ufeff" + strings.ReplaceAll(large+buildTicketBackup(t, "large", "monday", 0), "\n", "\r\n")
	require.Contains(t, f.runClientCommand(0, "", "restore", writeBackupFile(t, "all.ndjson", concatenated), "--activate", "--json"), `"skipped_backup_count": 1`)
	f.requireTicketCount("large", 3000)
}

func TestCanceledAndReplacedRestoresLeaveNothing(t *testing.T) {
	f := startParallelFixture(t, localcluster.Config{PartitionCount: 2, SplitOrgs: map[string]int{"acme": 2}})
	f.runClientCommand(0, buildTicketBackup(t, "", "canceled", 1500), "restore", "-")
	f.runClientCommand(0, "", "restore", "cancel")
	changes, _ := followFeed(f, "", "")
	require.Empty(t, changes)
	f.requireTicketCount("ticket", 0)

	replaced := writeBackupFile(t, "replaced.ndjson", buildTicketBackup(t, "", "replaced", 1500))
	require.Error(t, discardResult(f.runRestore(f.newFailingClient(1), transfer.RestoreOptions{Concurrency: 1}, replaced)))
	f.runClientCommand(0, buildTicketBackup(t, "", "final", 20), "restore", "-", "--activate")
	f.requireTicketCount("ticket", 20)
	require.Len(t, readBackupStates(t, f.exportBackup("")), 2*20)
	f.buildNewGeneration()
	f.cutOver()
}

func TestOneOrganizationIsRestoredBesideLiveOnes(t *testing.T) {
	testcluster.MarkLongTest(t)
	source := startParallelFixture(t, localcluster.Config{PartitionCount: 1})
	target := startFixture(t, localcluster.Config{PartitionCount: 1, SplitOrgs: map[string]int{"acme": 2}})
	restored, live := source.newOrganization("acme"), target.newOrganization("live")
	restored.loadDocuments(100)
	restored.writeRange(0, 40, restored.newChange)
	source.newOrganization("live").loadDocuments(70)
	live.loadDocuments(50)
	path := source.exportBackup("")
	require.Contains(t, target.runClientCommand(3, "", "restore", path), "the cluster has data")
	require.Contains(t, target.runClientCommand(3, "", "restore", path, "--org", "live"), `organization "live" has data`)
	target.writeErasure("erased")
	require.Contains(t, target.runClientCommand(3, "", "restore", path, "--org", "erased"), client.CodeOrgErased)

	earlier := target.exportBackup("")
	target.runClientCommand(0, "", "restore", path, "--org", "acme")
	target.requireClosed("acme")
	live.writeRange(0, 20, live.newChange)
	live.requireActiveAnswers(oldGeneration)
	changes, _ := followFeed(target, "live", "")
	require.NotEmpty(t, changes)
	require.NoError(t, discardResult(transfer.Export(target.ctx, target.api, io.Discard, transfer.ExportOptions{Org: "live"})))
	requireCode(t, discardResult(transfer.Export(target.ctx, target.api, io.Discard, transfer.ExportOptions{})), client.CodeRestoring)
	// The refused line of one organization does not stop the revocation of another in the same request.
	revocation := live.newRevocation(formatID(22))
	response, err := callUntilAnswered(target.ctx, func() (*client.BulkResponse, error) {
		return target.api.WriteBulk(target.ctx, []client.Operation{restored.newMembership(client.OpAddMember, "staff", "user:ann"), restored.newPut("refused"), revocation})
	})
	require.NoError(t, errors.Join(err, response.Items[2].GetError()))
	requireCode(t, response.Items[0].GetError(), client.CodeRestoring)
	live.recordOperations(revocation)

	target.runClientCommand(0, "", "restore", "activate", "--org", "acme")
	require.Len(t, readBackupStates(t, target.exportBackup(earlier)), 100+21)
	restored.fixture = target
	for _, org := range []*organization{restored, live} {
		org.requireStoredDocuments()
		org.writeRange(30, 60, org.newChange)
		org.requireActiveAnswers(oldGeneration)
	}
}
