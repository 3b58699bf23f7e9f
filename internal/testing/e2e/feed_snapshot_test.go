package e2e

import (
	"cmp"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/genswitch/genswitch/client"
	"github.com/genswitch/genswitch/internal/cli/localcluster"
	"github.com/genswitch/genswitch/internal/cli/transfer"
)

// readSnapshotPage advances cursor, and opens a snapshot if it has none.
func (f *fixture) readSnapshotPage(cursor *client.ChangesRequest) *client.ChangesResponse {
	cursor.Snapshot = cmp.Or(cursor.Snapshot, client.NewSnapshot)
	page, err := callUntilAnswered(f.ctx, func() (*client.ChangesResponse, error) { return f.api.ReadChanges(f.ctx, *cursor) })
	require.NoError(f.t, err)
	for _, change := range page.Changes {
		require.Greater(f.t, change.Position, cursor.After)
		cursor.After = change.Position
	}
	cursor.After, cursor.Snapshot = page.Next, page.Snapshot
	return page
}

func (f *fixture) readSnapshotPages(cursor client.ChangesRequest) (changes []client.Operation) {
	for {
		page := f.readSnapshotPage(&cursor)
		if changes = append(changes, page.Changes...); page.CaughtUp {
			return changes
		}
	}
}

// Every document is rewritten for each page that the export writes, and there are more than its buffered pages hold.
func TestExportFinishesUnderFasterWrites(t *testing.T) {
	const documentCount = 4500
	f := startParallelFixture(t, localcluster.Config{PartitionCount: 2, SplitOrgs: map[string]int{"acme": 2}})
	org := f.newOrganization("acme")
	var version int64
	var writeErr error
	rewriteDocuments := func(transfer.ExportSummary) {
		version++
		for start := 0; start < documentCount; start += 500 {
			operations := make([]client.Operation, 500)
			for index := range operations {
				operations[index] = client.Operation{Op: client.OpPut, Org: org.name, ID: formatID(start + index), Version: version, Body: "ticket"}
			}
			writeErr = cmp.Or(writeErr, org.sendOperations(operations...))
		}
	}
	rewriteDocuments(transfer.ExportSummary{})
	path := filepath.Join(t.TempDir(), "backup.ndjson")
	_, err := transfer.ExportFile(f.ctx, f.api, path, transfer.ExportOptions{OnProgress: rewriteDocuments})
	require.NoError(t, cmp.Or(err, writeErr))
	destination := startFixture(t, localcluster.Config{PartitionCount: 1})
	restoreBackups(destination, path)
	require.Equal(t, documentCount, len(destination.readSnapshotPages(client.ChangesRequest{})))
}

func TestFeedContinuesAfterItsSnapshotIsLost(t *testing.T) {
	const documentCount = 20
	f := startParallelFixture(t, localcluster.Config{PartitionCount: 1})
	org := f.newOrganization("acme")
	org.writeRange(0, documentCount, func(index int) client.Operation { return org.newOperation(client.OpPut, formatID(index)) })
	readAcrossEvent := func(causeEvent func()) []client.Operation {
		cursor := client.ChangesRequest{Limit: 5}
		page := f.readSnapshotPage(&cursor)
		causeEvent()
		return append(page.Changes, f.readSnapshotPages(cursor)...)
	}
	changes := readAcrossEvent(func() {
		org.splitInto(2)
		org.writeOperations(org.newDelete("added"))
	})
	require.Len(t, changes, documentCount+1)
	changes = readAcrossEvent(func() {
		f.killProcesses(f.Nodes...)
		f.restartProcesses(f.Nodes...)
	})
	require.Len(t, changes, documentCount+1)
	changes = readAcrossEvent(org.eraseOrg)
	require.Len(t, changes, 6)
	require.Equal(t, client.OpEraseOrg, changes[5].Op)

	_, err := f.api.ReadChanges(f.ctx, client.ChangesRequest{Snapshot: "latest"})
	require.ErrorContains(t, err, `snapshot is "latest"`)
}

func TestPageWithLostSnapshotReportsTheEndOfTheFeed(t *testing.T) {
	f := startParallelFixture(t, localcluster.Config{PartitionCount: 1})
	org, erased := f.newOrganization("acme"), f.newOrganization("erased")
	erased.writeOperations(erased.newOperation(client.OpPut, "ticket"))
	org.writeRange(0, 20, func(index int) client.Operation { return org.newOperation(client.OpPut, formatID(index)) })
	cursor := client.ChangesRequest{Org: org.name, Limit: 5}
	changes := f.readSnapshotPages(cursor)
	f.readSnapshotPage(&cursor)
	erased.eraseOrg()
	for isCaughtUp := false; !isCaughtUp; {
		page := f.readSnapshotPage(&cursor)
		require.GreaterOrEqual(t, page.Latest, changes[len(changes)-1].Position)
		isCaughtUp = page.CaughtUp
	}
}
