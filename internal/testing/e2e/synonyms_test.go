package e2e

import (
	"math"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/genswitch/genswitch/client"
	"github.com/genswitch/genswitch/internal/cli/localcluster"
)

// searchUntilFresh repeats a search of readerUser while it fails transiently or is stale.
func searchUntilFresh(f *fixture, org string, request client.SearchRequest) *client.SearchResponse {
	f.t.Helper()
	for request.User = readerUser; ; {
		response, err := callUntilAnswered(f.ctx, func() (*client.SearchResponse, error) { return f.api.Search(f.ctx, org, request) })
		if require.NoError(f.t, err); !response.Stale {
			return response
		}
	}
}

func TestSynonymsAndContentTypesSurviveSplitsRestartsAndRestores(t *testing.T) {
	repositoryURL := "file://" + t.TempDir()
	source := startParallelFixture(t, localcluster.Config{PartitionCount: 1, NodeArguments: []string{"--backup-root", repositoryURL}})
	everyone := &client.ACL{Version: 1, Allow: []string{"everyone"}}
	page := client.Document{Version: 1, Title: "<Title>", Body: "<p class=hidden>Single <b>sign</b> on</p>", ContentType: client.ContentTypeHTML, ACL: everyone}
	require.NoError(t, discardResult(source.api.PutDocument(source.ctx, "acme", "page", page)))
	source.runClientCommand(0, "a, b\n", "org", "synonyms", "acme", "--set", "-")
	fullPath := source.exportBackup("")

	expected := client.Synonyms{Version: 5, Sets: [][]string{{"sso", "single sign on"}, {"#1", "first, best"}}}
	for _, test := range []struct {
		synonyms client.Synonyms
		expected string
	}{
		{expected, client.ResultApplied},
		{expected, client.ResultDuplicate},
		{client.Synonyms{Version: 4, Sets: [][]string{}}, client.ResultSuperseded},
		{client.Synonyms{Version: 5, Sets: [][]string{}}, client.CodeVersionConflict},
		{client.Synonyms{Version: 6}, client.CodeInvalidRequest},
		{client.Synonyms{Version: 6, Sets: [][]string{{"alone"}}}, client.CodeInvalidRequest},
		{client.Synonyms{Version: 6, Sets: slices.Repeat([][]string{{"a", strings.Repeat("b", 128)}}, 2000)}, client.CodeTooLarge},
	} {
		if result, err := source.api.SetSynonyms(source.ctx, "acme", test.synonyms); err != nil {
			requireCode(t, err, test.expected)
		} else {
			require.Equal(t, test.expected, result.Result)
		}
	}
	checkState := func(f *fixture) {
		t.Helper()
		actual, err := callUntilAnswered(f.ctx, func() (*client.Synonyms, error) { return f.api.GetSynonyms(f.ctx, "acme") })
		require.NoError(t, err)
		require.Equal(t, expected, *actual)
		hits := searchUntilFresh(f, "acme", client.SearchRequest{Query: "sso title"}).Hits
		require.Len(t, hits, 1)
		require.Equal(t, "Single sign on", hits[0].Snippet)
		require.Empty(t, searchUntilFresh(f, "acme", client.SearchRequest{Query: "hidden"}).Hits)
		stored, err := f.api.GetDocument(f.ctx, "acme", "page")
		require.NoError(t, err)
		require.Equal(t, client.ContentTypeHTML, stored.ContentType)
	}
	checkState(source)
	printed := source.runClientCommand(0, "", "org", "synonyms", "acme")
	require.Contains(t, source.runClientCommand(0, printed, "org", "synonyms", "acme", "--set", "-", "--version", "5"), client.ResultDuplicate)
	require.NoError(t, discardResult(callUntilAnswered(source.ctx, func() (any, error) { return source.api.SplitOrg(source.ctx, "acme", 3) })))
	checkState(source)
	source.killProcesses(source.Nodes...)
	source.restartProcesses(source.Nodes...)
	checkState(source)

	feed := source.sendRead(recordedRead{Method: "GET", Path: "/v1/changes?org=acme"}).Response["changes"].([]any)
	require.Len(t, feed, 2)
	delete(feed[1].(map[string]any), "position")
	require.Equal(t, map[string]any{"op": "set_synonyms", "org": "acme", "version": 5.0, "sets": []any{[]any{"sso", "single sign on"}, []any{"#1", "first, best"}}}, feed[1])

	target := startFixture(t, localcluster.Config{PartitionCount: 2, SplitOrgs: map[string]int{"acme": 2}})
	restoreBackups(target, fullPath, source.exportBackup(fullPath))
	checkState(target)

	source.runClientCommand(0, "", "backup", "create", repositoryURL)
	source.runClientCommand(0, "", "restore", repositoryURL, "--org", "acme", "--as", "copy", "--activate")
	hits := searchUntilFresh(source, "copy", client.SearchRequest{Query: "sso"}).Hits
	require.Len(t, hits, 1)
	require.Equal(t, "Single sign on", hits[0].Snippet)

	require.NoError(t, discardResult(target.api.EraseOrg(target.ctx, "acme")))
	erased, err := target.api.GetSynonyms(target.ctx, "acme")
	require.NoError(t, err)
	require.Equal(t, client.Synonyms{Sets: [][]string{}}, *erased)
	bulk, err := target.api.WriteBulk(target.ctx, []client.Operation{
		{Op: client.OpSetSynonyms, Org: "acme", Version: 9, Sets: expected.Sets}, {Op: client.OpSetSynonyms, Org: "other", Version: 9, Sets: expected.Sets},
	})
	require.NoError(t, err)
	require.Equal(t, []string{client.CodeOrgErased, client.ResultApplied}, []string{bulk.Items[0].Code, bulk.Items[1].Result})
}

func TestStuckSynonymsAreRepaired(t *testing.T) {
	f := startParallelFixture(t, localcluster.Config{PartitionCount: 2, SplitOrgs: map[string]int{"acme": 2}})
	ticket := client.Document{Version: 1, Body: "notebook", ACL: &client.ACL{Version: 1, Allow: []string{"everyone"}}}
	require.NoError(t, discardResult(f.api.PutDocument(f.ctx, "acme", "ticket", ticket)))
	mistake := client.Synonyms{Version: math.MaxInt64, Sets: [][]string{{"mistake", "notebook"}}}
	require.NoError(t, discardResult(f.api.SetSynonyms(f.ctx, "acme", mistake)))
	checkChange := func(expected map[string]any) {
		t.Helper()
		feed := f.sendRead(recordedRead{Method: "GET", Path: "/v1/changes?org=acme"}).Response["changes"].([]any)
		require.Len(t, feed, 2)
		delete(feed[1].(map[string]any), "position")
		require.Equal(t, expected, feed[1])
	}
	stuckPath := f.exportBackup("")

	repair := []string{"repair", "acme", "--synonyms", "--stuck-version", "9223372036854775807", "--min-stuck-version", "1000",
		"--url", f.GetRouterURLs()[0], "--token", f.Token, "--", "sh", "-c", "cat"}
	f.runClientCommand(4, "", repair...)
	require.Regexp(t, `synonyms +0 +1 +closed`, f.runClientCommand(0, "", "repair", "acme", "--list"))
	require.Empty(t, searchUntilFresh(f, "acme", client.SearchRequest{Query: "mistake"}).Hits)
	checkChange(map[string]any{"op": "reset_synonyms", "org": "acme", "version": 1.0, "epoch": 1.0})
	closedPath := f.exportBackup(stuckPath)

	f.runClientCommand(0, `{"op": "set_synonyms", "version": 2, "sets": [["laptop", "notebook"]]}`, repair...)
	checkChange(map[string]any{"op": "set_synonyms", "org": "acme", "version": 2.0, "epoch": 1.0, "sets": []any{[]any{"laptop", "notebook"}}})
	restored := startFixture(t, localcluster.Config{PartitionCount: 1})
	restoreBackups(restored, stuckPath, closedPath, f.exportBackup(closedPath))
	for _, f := range []*fixture{f, restored} {
		requireCode(t, discardResult(f.api.SetSynonyms(f.ctx, "acme", mistake)), client.CodeVersionFenced)
		require.Len(t, searchUntilFresh(f, "acme", client.SearchRequest{Query: "laptop"}).Hits, 1)
		require.NotContains(t, f.runClientCommand(0, "", "repair", "acme", "--list"), "synonyms")
		require.NoError(t, discardResult(f.api.SetSynonyms(f.ctx, "acme", client.Synonyms{Version: 1000, Epoch: 1, Sets: [][]string{}})))
		require.Empty(t, searchUntilFresh(f, "acme", client.SearchRequest{Query: "laptop"}).Hits)
	}
}
