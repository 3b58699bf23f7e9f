package e2e

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/genswitch/genswitch/client"
	"github.com/genswitch/genswitch/internal/cli/localcluster"
	"github.com/genswitch/genswitch/internal/cli/transfer"
)

// editRefusingTransport answers 429 to each request that has the word "printer", until acceptsEdit is set.
type editRefusingTransport struct {
	acceptsEdit atomic.Bool
	// afterRequest is called after each request that has reached the router.
	afterRequest func()
}

func (p *editRefusingTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	if request.Method == http.MethodPost && !p.acceptsEdit.Load() {
		reader, _ := request.GetBody() // The body is in memory.
		if body, _ := io.ReadAll(reader); bytes.Contains(body, []byte("printer")) {
			refusal := httptest.NewRecorder()
			refusal.WriteHeader(http.StatusTooManyRequests)
			return refusal.Result(), nil
		}
	}
	defer p.afterRequest()
	return http.DefaultTransport.RoundTrip(request)
}

// formatFillerLines returns more lines than a batch of an import holds.
func formatFillerLines(format string) string {
	var lines strings.Builder
	for index := range 2100 {
		fmt.Fprintf(&lines, format+"\n", index)
	}
	return lines.String()
}

func TestImportOrdersPermissionChangesAroundARefusedEdit(t *testing.T) {
	const (
		edit    = `{"op":"put","id":"t-1","version":2,"body":"printer"}` + "\n"
		removal = `{"op":"remove_member","group":"contractors","principal":"user:eve","version":2}` + "\n"
		// This line depends on all others.
		lastLine = `{"op":"add_member","group":"done","principal":"user:ann","version":1}`
	)
	deletes := formatFillerLines(`{"op":"delete","id":"filler-%d","version":1}`)
	f := startParallelFixture(t, localcluster.Config{RouterCount: 1, PartitionCount: 1})
	for org, test := range map[string]struct {
		input string
		// isRevocation means that eve may read the first text at the start.
		isRevocation bool
		finalBody    string
	}{
		"removal-follows-acl": {input: edit + `{"op":"set_acl","id":"t-1","version":2,"allow":["group:legal"]}` + "\n" + deletes + removal},
		"removal-awaits-text": {input: edit + deletes + removal, finalBody: "printer"},
		"grant-awaits-text":   {input: edit + deletes + `{"op":"set_acl","id":"t-1","version":2,"allow":["user:eve"]}` + "\n", finalBody: "printer"},
		"acl-of-put-revokes":  {input: `{"id":"t-1","version":2,"body":"printer","allow":[]}` + "\n", isRevocation: true},
		"later-batch-revokes": {isRevocation: true, input: `{"op":"put","id":"t-2","version":1,"body":"printer"}` + "\n" +
			formatFillerLines(`{"op":"remove_member","group":"sales","principal":"user:u%d","version":1}`) +
			`{"op":"set_attributes","id":"t-2","version":2,"attributes":{"status":"closed"}}` + "\n" + `{"op":"set_acl","id":"t-1","version":2,"allow":[]}` + "\n"},
	} {
		_, err := f.api.PutDocument(f.ctx, org, "t-1", client.Document{
			Version: 1, Body: "password", ACL: &client.ACL{Version: 1, Allow: []string{"everyone"}, Deny: []string{"group:contractors"}},
		})
		if require.NoError(t, err); !test.isRevocation {
			_, err = f.api.AddMember(f.ctx, org, "contractors", "user:eve", 1)
			require.NoError(t, err)
		}
		readBody := func() string {
			document, err := f.api.GetDocumentAsUser(f.ctx, org, "t-1", "eve")
			if client.HasCode(err, client.CodeNotFound) {
				return ""
			} else if err != nil {
				return err.Error()
			}
			return document.Body
		}
		proxy := &editRefusingTransport{}
		proxy.afterRequest = func() {
			done, err := f.api.ListMembers(f.ctx, org, "done", "")
			isDone := err == nil && len(done.Members) > 0
			if (isDone || !test.isRevocation) && readBody() == "password" {
				t.Errorf("%s: eve reads the first text", org)
			}
			proxy.acceptsEdit.CompareAndSwap(false, isDone)
		}
		require.Empty(t, importThroughTransport(f, proxy, org, test.input+lastLine).FirstRefusals, org)
		require.Equal(t, test.finalBody, readBody(), org)
	}
}

func TestGrantInALaterBatchOfAnImportFollowsAConflictingEdit(t *testing.T) {
	f := startParallelFixture(t, localcluster.Config{RouterCount: 1, PartitionCount: 1})
	// This line is too long to share a batch.
	filler := `{"op":"delete","id":"filler","version":1` + strings.Repeat(" ", 2<<20) + "}\n"
	for editName, edit := range map[string]string{
		"text":       `{"op":"put","id":"t-1","version":1,"body":"redacted"}`,
		"acl":        `{"op":"put","id":"t-1","version":2,"body":"redacted","acl":{"version":1}}`,
		"attributes": `{"op":"set_attributes","id":"t-1","version":1,"attributes":{"redacted":true}}`,
		"fenced":     `{"op":"put","id":"t-1","version":3,"body":"redacted"}`,
	} {
		for grantName, grant := range map[string]string{
			"acl":    `{"op":"set_acl","id":"t-1","version":2,"allow":["user:eve"]}`,
			"member": `{"op":"add_member","group":"agents","principal":"user:eve","version":1}`,
		} {
			org := editName + "-" + grantName
			_, err := f.api.PutDocument(f.ctx, org, "t-1", client.Document{Version: 3, Body: "mistake", ACL: &client.ACL{Version: 1, Allow: []string{"group:agents"}}})
			require.NoError(t, err)
			repair, err := f.api.BeginRepair(f.ctx, org, client.BeginRepairRequest{Register: client.Register{Kind: client.RegisterContent, ID: "t-1"}, StuckVersion: 3, MinStuckVersion: 3})
			require.NoError(t, err)
			_, err = f.api.CompleteRepair(f.ctx, repair.RepairToken, client.Operation{Op: client.OpPut, Org: org, ID: "t-1", Version: 1, Body: "password"})
			require.NoError(t, err)

			require.EqualValues(t, 1, importThroughTransport(f, http.DefaultTransport, org, edit+"\n"+filler+grant).RefusedCount, org)
			_, err = f.api.GetDocumentAsUser(f.ctx, org, "t-1", "eve")
			assert.True(t, client.HasCode(err, client.CodeNotFound), "%s: the read by eve returned the error %v, expected not_found", org, err)

			const correction = `{"op":"put","id":"t-1","version":4,"body":"redacted"}`
			require.EqualValues(t, 2, importThroughTransport(f, http.DefaultTransport, org, correction+"\n"+grant).AppliedCount, org)
			_, err = f.api.GetDocumentAsUser(f.ctx, org, "t-1", "eve")
			require.NoError(t, err, org)
		}
	}
}

func importThroughTransport(f *fixture, transport http.RoundTripper, org, input string) transfer.ImportSummary {
	api := client.New(f.GetRouterURLs(), f.Token, client.WithHTTPClient(&http.Client{Transport: transport}), client.WithoutRetries())
	defer api.Close()
	path := filepath.Join(f.t.TempDir(), org)
	summary, err := transfer.Import(f.ctx, api, []transfer.Input{{Reader: strings.NewReader(input)}}, transfer.ImportOptions{
		SourceOptions: transfer.SourceOptions{Org: org}, Concurrency: 8, CheckpointPath: path + ".checkpoint", RefusedPath: path + ".refused",
	})
	require.NoError(f.t, err, org)
	return summary
}

// Only the ACLs that change access may use the disk's reserve.
func TestImportOnALowDiskWritesOnlyItsRevocations(t *testing.T) {
	f := startParallelFixture(t, localcluster.Config{RouterCount: 1, PartitionCount: 1})
	probe := newAdmissionProbe(f.newOrganization("acme"))
	const format = `{"org":"acme","id":%q,"version":%d,"body":"ticket","allow":["user:%s"]}` + "\n"
	exitCode, output := f.importLines(fmt.Sprintf(format, "revoked", 1, "ann"))
	require.Zero(t, exitCode, output)
	limitFreeSpace(f, f.Nodes, freeBytesWithoutEdits)
	probe.waitUntilRefused("a put", probe.sendPut)
	before, err := f.api.ReadChanges(f.ctx, client.ChangesRequest{Limit: 1})
	require.NoError(t, err)

	input := formatFillerLines(`{"org":"acme","id":"new-%d","version":1,"body":"ticket","allow":["everyone"]}`) + fmt.Sprintf(format, "revoked", 2, "eve")
	ctx, cancel := context.WithCancel(f.ctx)
	result, path := make(chan error), filepath.Join(t.TempDir(), "import")
	go func() {
		result <- discardResult(transfer.Import(ctx, f.api, []transfer.Input{{Reader: strings.NewReader(input)}}, transfer.ImportOptions{
			Concurrency: 1, CheckpointPath: path + ".checkpoint", RefusedPath: path + ".refused",
		}))
	}()
	waitUntil(t, "the import has revoked access", func() error {
		if _, err := f.api.GetDocumentAsUser(f.ctx, "acme", "revoked", "ann"); !client.HasCode(err, client.CodeNotFound) {
			return fmt.Errorf("the read has the error %v", err)
		}
		return nil
	})
	cancel()
	require.Error(t, <-result)
	page, err := f.api.ReadChanges(f.ctx, client.ChangesRequest{After: before.Latest, Limit: 1000})
	require.NoError(t, err)
	require.NotEmpty(t, page.Changes)
	// After a change of leader, the router writes all ACLs of one record.
	require.Less(t, len(page.Changes), 1000)
	for _, change := range page.Changes {
		require.Equal(t, client.OpSetACL, change.Op, "%+v", change)
	}
}

func TestRefusedImportHidesNoDocumentWhoseListsAreUnchanged(t *testing.T) {
	f := startParallelFixture(t, localcluster.Config{RouterCount: 1, PartitionCount: 1})
	importThroughTransport(f, http.DefaultTransport, "acme", `{"id":"t-1","version":1,"body":"ticket","allow":["user:ann"]}`)
	transport := &editRefusingTransport{}
	transport.afterRequest = func() {
		if acl, err := f.api.GetACL(f.ctx, "acme", "t-1"); err == nil && acl.Version == 2 && !transport.acceptsEdit.Swap(true) {
			_, err := callUntilAnswered(f.ctx, func() (*client.Document, error) { return f.api.GetDocumentAsUser(f.ctx, "acme", "t-1", "ann") })
			assert.NoError(t, err, "ann reads t-1 between its ACL and its text")
		}
	}
	require.EqualValues(t, 1, importThroughTransport(f, transport, "acme", `{"id":"t-1","version":2,"body":"printer","allow":["user:ann"]}`).AppliedCount)
}
