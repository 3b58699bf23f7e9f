package e2e

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/genswitch/genswitch/client"
	"github.com/genswitch/genswitch/internal/cli/localcluster"
)

func TestOnlyReadableDocumentsMakeANameACondition(t *testing.T) {
	// Each name is in one document, so in a split organization most are outside the home partition.
	const nameCount = 6
	f := startParallelFixture(t, localcluster.Config{PartitionCount: 5, SplitOrgs: map[string]int{"split": 4}})
	for _, org := range []string{"whole", "split"} {
		putTicket := func(id, body, reader string, attributes client.Attributes) {
			ticket := client.Document{Version: 1, Body: body, Attributes: attributes, ACL: &client.ACL{Version: 1, Allow: []string{reader}}}
			require.NoError(t, discardResult(f.api.PutDocument(f.ctx, org, id, ticket)))
		}
		checkQuery := func(query string, expectedIDs ...string) {
			t.Helper()
			var ids []string
			for _, hit := range searchUntilFresh(f, org, client.SearchRequest{Query: query}).Hits {
				ids = append(ids, hit.ID)
			}
			assert.ElementsMatch(t, expectedIDs, ids, "%s: %s", org, query)
		}
		require.NoError(t, discardResult(f.api.AddMember(f.ctx, org, "board", "user:director", 1)))
		for i := range nameCount {
			putTicket(fmt.Sprint("text", i), fmt.Sprintf("See secret%d:yes", i), "everyone", nil)
			putTicket(fmt.Sprint("private", i), "Minutes", "group:board", client.Attributes{fmt.Sprint("secret", i): "yes"})
		}
		checkConditions := func(expectedPrefix string) {
			t.Helper()
			for i := range nameCount {
				query, next := fmt.Sprintf("secret%d:yes", i), (i+1)%nameCount
				// The caches must not pass one user's reading of the query to another.
				require.NoError(t, discardResult(callUntilAnswered(f.ctx, func() (any, error) {
					return f.api.Search(f.ctx, org, client.SearchRequest{Query: query, User: "director"})
				})))
				checkQuery(query, fmt.Sprint(expectedPrefix, i))
				checkQuery(fmt.Sprintf("%s OR secret%d:yes", query, next), fmt.Sprint(expectedPrefix, i), fmt.Sprint(expectedPrefix, next))
			}
		}
		checkConditions("text")
		require.NoError(t, discardResult(f.api.AddMember(f.ctx, org, "board", "user:"+readerUser, 1)))
		checkConditions("private")
		_, err := f.api.Search(f.ctx, org, client.SearchRequest{Query: "absent secret0>now-7x", User: readerUser})
		requireCode(t, err, client.CodeInvalidRequest)
		assert.ErrorContains(t, err, `query has an invalid condition: secret0: "now-7x"`)
		require.NoError(t, discardResult(f.api.RemoveMember(f.ctx, org, "board", "user:"+readerUser, 2)))
		checkConditions("text")
	}
}

func TestConditionsApplyToAnIDAndToDates(t *testing.T) {
	f := startParallelFixture(t, localcluster.Config{RouterCount: 1, PartitionCount: 3, SplitOrgs: map[string]int{"split": 2}})
	for _, org := range []string{"whole", "split"} {
		for id, ticket := range map[string]client.Document{
			"48213": {Body: "VPN", Attributes: client.Attributes{"status": "open", "updated": "2099-01-01T00:00:00Z"}},
			"7":     {Body: "See 48213", Attributes: client.Attributes{"status": "closed", "updated": "2020-12-31"}},
		} {
			ticket.Version, ticket.ACL = 1, &client.ACL{Version: 1, Allow: []string{"everyone"}}
			require.NoError(t, discardResult(f.api.PutDocument(f.ctx, org, id, ticket)))
		}
		for query, expectedIDs := range map[string][]string{
			"48213 status:open": {"48213"}, "48213 status:closed": {"7"}, "status:* #48213": {"48213", "7"}, "updated>=2021": {"48213"}, "updated<=2020": {"7"},
		} {
			var ids []string
			for _, hit := range searchUntilFresh(f, org, client.SearchRequest{Query: query}).Hits {
				ids = append(ids, hit.ID)
			}
			assert.Equal(t, expectedIDs, ids, "%s: %s", org, query)
		}
		_, err := f.api.Search(f.ctx, org, client.SearchRequest{Query: "updated<yesterday", User: "ann"})
		require.True(t, client.HasCode(err, client.CodeInvalidRequest), "%v", err)
	}
}
