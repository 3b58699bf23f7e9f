package e2e

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/genswitch/genswitch/client"
	"github.com/genswitch/genswitch/internal/base/fault"
	"github.com/genswitch/genswitch/internal/cli/localcluster"
	"github.com/genswitch/genswitch/internal/cli/transfer"
	"github.com/genswitch/genswitch/internal/testing/testcluster"
)

// Each writer gives one version to a text, its ACL and a membership, in this order. An even version removes
// the member. The writers' groups are in turn allowed and denied, and the first one is both.
func TestBackupUnderWritesGrantsOnlyAccessThatExisted(t *testing.T) {
	testcluster.MarkLongTest(t)
	const writerCount, exportCount, snapshotCount = 6, 25, 5
	f := startParallelFixture(t, localcluster.Config{PartitionCount: 4, SplitOrgs: map[string]int{"acme": 4}})
	f.setFaults(f.Nodes[:1], fault.Plan{ClockOffset: 300 * time.Millisecond})
	ctx, stopWriters := context.WithCancel(f.ctx)
	var writers errgroup.Group
	defer func() {
		stopWriters()
		require.NoError(t, writers.Wait())
	}()
	for index := range writerCount {
		org, id := f.newOrganization("acme"), formatID(index)
		writers.Go(func() error {
			for version := int64(1); ctx.Err() == nil; version++ {
				acl := client.Operation{Op: client.OpSetACL, ID: id, Allow: []string{"group:" + id}}
				if index == 0 {
					acl.Deny = acl.Allow
				} else if index%2 == 1 {
					acl.Allow, acl.Deny = nil, acl.Allow
				}
				membership := client.Operation{Op: []string{client.OpRemoveMember, client.OpAddMember}[version%2], Group: id, Principal: "user:ann"}
				for _, operation := range []client.Operation{{Op: client.OpPut, ID: id}, acl, membership} {
					operation.Org, operation.Version = org.name, version
					if err := org.sendOperations(operation); err != nil {
						return err
					}
				}
			}
			return nil
		})
	}
	for exportIndex := range exportCount + snapshotCount {
		var backup bytes.Buffer
		if exportIndex < exportCount {
			_, err := transfer.Export(f.ctx, f.api, &backup, transfer.ExportOptions{})
			require.NoError(t, err)
		} else {
			for _, change := range f.readSnapshotPages(client.ChangesRequest{Limit: 2}) {
				require.NoError(t, json.NewEncoder(&backup).Encode(change))
			}
		}
		versions := map[string]int64{}
		for line := range bytes.Lines(backup.Bytes()) {
			var change client.Operation
			require.NoError(t, json.Unmarshal(line, &change))
			versions[change.Op+change.ID+change.Group] = change.Version
		}
		for index := range writerCount {
			id := formatID(index)
			text, acl, membership := versions[client.OpPut+id], versions[client.OpSetACL+id], max(versions[client.OpAddMember+id], versions[client.OpRemoveMember+id])
			grantsNothing := index > 0 && int(membership%2) == index%2
			require.True(t, text >= acl && acl >= text-1 && (grantsNothing || acl >= membership && membership >= text-1),
				"writer %d: versions of the text, ACL and membership: %d, %d, %d", index, text, acl, membership)
		}
	}
}

func TestIncrementalExportContinuesOnlyItsOwnHistory(t *testing.T) {
	f := startParallelFixture(t, localcluster.Config{PartitionCount: 4})
	org, options := f.newOrganization("acme"), transfer.ExportOptions{Concurrency: 4}
	// Three of the shards are idle.
	for _, documentCount := range []int{50, 1, 0} {
		org.loadDocuments(documentCount)
		summary, err := transfer.Export(f.ctx, f.api, io.Discard, options)
		require.NoError(t, err)
		require.EqualValues(t, documentCount, summary.ChangeCount)
		options.After = summary.Position
	}
	_, err := transfer.Export(f.ctx, startFixture(t, localcluster.Config{PartitionCount: 1}).api, io.Discard, options)
	require.ErrorContains(t, err, "another cluster")
}

func TestLargestDocumentIsRestored(t *testing.T) {
	testcluster.MarkLongTest(t)
	f := startParallelFixture(t, localcluster.Config{PartitionCount: 1})
	org := f.newOrganization("acme")
	// JSON takes six bytes for a control character.
	put, acl := org.newOperation(client.OpPut, "largest"), org.newOperation(client.OpSetACL, "largest")
	put.Body, put.Attributes = strings.Repeat("\x01", 8<<20), client.Attributes{"a": strings.Repeat("\x01", 65000)}
	for index := range 10000 {
		acl.Allow = append(acl.Allow, fmt.Sprintf("group:%04d%s", index, strings.Repeat("\x01", 252)))
	}
	org.writeOperations(put)
	org.writeOperations(acl)
	path := filepath.Join(t.TempDir(), "backup.ndjson.zst")
	_, err := transfer.ExportFile(f.ctx, f.api, path, transfer.ExportOptions{Compression: transfer.CompressionZstd})
	require.NoError(t, err)
	destination := startFixture(t, localcluster.Config{PartitionCount: 1})
	restoreBackups(destination, path)
	restored, err := callUntilAnswered(f.ctx, func() (*client.Document, error) { return destination.api.GetDocument(f.ctx, org.name, put.ID) })
	require.NoError(t, err)
	require.True(t, restored.Body == put.Body && len(restored.ACL.Allow) == len(acl.Allow))
}
