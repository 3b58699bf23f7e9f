package e2e

import (
	"context"
	"io"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/genswitch/genswitch/client"
	"github.com/genswitch/genswitch/internal/base/fault"
	"github.com/genswitch/genswitch/internal/cli/localcluster"
	"github.com/genswitch/genswitch/internal/cli/transfer"
)

// Only the export's router has a delay, so documents and members change during each of its calls.
func TestExportAndFeedFinishWhileAnAllowedAndDeniedGroupChanges(t *testing.T) {
	f := startParallelFixture(t, localcluster.Config{RouterCount: 2, PartitionCount: 2, SplitOrgs: map[string]int{"acme": 2}})
	f.setFaults(f.Routers[1:], fault.Plan{Links: map[string]fault.Link{fault.AnyAddress: {Send: fault.Direction{Delay: 50 * time.Millisecond}}}})
	writerAPI, exportAPI := client.New(f.GetRouterURLs()[:1], f.Token), client.New(f.GetRouterURLs()[1:], f.Token)
	defer writerAPI.Close()
	defer exportAPI.Close()
	ctx, stopWriter := context.WithCancel(f.ctx)
	var writer errgroup.Group
	writer.Go(func() error {
		for version := int64(1); ctx.Err() == nil; version++ {
			operations := []client.Operation{{Op: client.OpAddMember, Org: "acme", Group: "agents", Principal: "user:ann", Version: version}}
			for index := range 10 {
				acl := &client.ACL{Version: 1, Allow: []string{"group:agents"}, Deny: []string{"group:agents"}}
				operations = append(operations, client.Operation{Op: client.OpPut, Org: "acme", ID: formatID(index), Version: version, ACL: acl})
			}
			if _, err := callUntilAnswered(f.ctx, func() (*client.BulkResponse, error) { return writerAPI.WriteBulk(f.ctx, operations) }); err != nil {
				return err
			}
		}
		return nil
	})
	_, err := transfer.Export(f.ctx, exportAPI, io.Discard, transfer.ExportOptions{})
	connectFixture(t, f.GetRouterURLs()[1:], f.Token).readSnapshotPages(client.ChangesRequest{})
	stopWriter()
	require.NoError(t, writer.Wait())
	require.NoError(t, err)
}
