package e2e

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/genswitch/genswitch/api"
	"github.com/genswitch/genswitch/client"
	"github.com/genswitch/genswitch/internal/cli/localcluster"
)

func TestPastedTextAndSimilarDocumentsObeyPermissions(t *testing.T) {
	f := startParallelFixture(t, localcluster.Config{PartitionCount: 3, SplitOrgs: map[string]int{"acme": 2}})
	org := f.newOrganization("acme")
	const pasted = `Do NOT build with -gcc "unclosed`
	for id, document := range map[string]struct{ body, reader string }{
		"pasted": {pasted, readerUser}, "close": {"build with gcc", readerUser}, "distant": {"build", readerUser}, "private": {pasted, "other"}, "unrelated": {"vpn", readerUser},
	} {
		_, err := f.api.WriteBulk(f.ctx, []client.Operation{{Op: client.OpPut, Org: org.name, ID: id, Version: 1, Body: document.body,
			Attributes: client.Attributes{"name": id}, ACL: &client.ACL{Version: 1, Allow: []string{"user:" + document.reader}}}})
		require.NoError(t, err)
	}
	listFreshIDs := func(call func() (*client.SearchResponse, error)) (ids []string) {
		response, err := call()
		for err == nil && response.Stale {
			response, err = call()
		}
		require.NoError(t, err)
		for _, hit := range response.Hits {
			ids = append(ids, hit.ID)
		}
		return ids
	}
	for syntax, expected := range map[string][]string{api.SyntaxOperators: nil, api.SyntaxPlain: {"pasted", "close", "distant"}} {
		require.Equal(t, expected, listFreshIDs(func() (*client.SearchResponse, error) {
			return f.api.Search(f.ctx, org.name, client.SearchRequest{Query: pasted, User: readerUser, Syntax: syntax})
		}))
	}

	for _, test := range []struct {
		options  client.SimilarRequest
		expected []string
	}{
		{client.SimilarRequest{}, []string{"close", "distant"}},
		{client.SimilarRequest{Limit: 1}, []string{"close"}},
		{client.SimilarRequest{Limit: 1, Filter: map[string]any{"or": []map[string]any{{"name": "distant"}, {"name": "private"}}}}, []string{"distant"}},
	} {
		test.options.User = readerUser
		require.Equal(t, test.expected, listFreshIDs(func() (*client.SearchResponse, error) {
			return f.api.FindSimilar(f.ctx, org.name, "pasted", test.options)
		}))
	}
	for _, id := range []string{"private", "absent"} {
		_, err := f.api.FindSimilar(f.ctx, org.name, id, client.SimilarRequest{User: readerUser})
		requireCode(t, err, client.CodeNotFound)
	}
	_, err := f.api.FindSimilar(f.ctx, org.name, "private", client.SimilarRequest{})
	requireCode(t, err, client.CodeInvalidRequest)
}
