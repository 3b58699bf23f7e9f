package e2e

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/genswitch/genswitch/client"
	"github.com/genswitch/genswitch/internal/cli/localcluster"
)

// requireOmitted checks that no kind of read shows readerUser a document in o.revoked, and that the others score as in the reference.
func (o *organization) requireOmitted(isStale bool) {
	o.t.Helper()
	request := client.SearchRequest{Query: commonTerm, Limit: maxPageSize, Total: true, Facets: []string{"status"}, Profile: true}
	var response *client.SearchResponse
	waitUntil(o.t, "the answer has all other documents", func() (err error) {
		if response, err = o.searchOnce(o.api, request); err == nil && (len(response.Hits) != len(o.documents)-len(o.revoked) || response.Stale && !isStale) {
			return fmt.Errorf("%d hits, stale=%t", len(response.Hits), response.Stale)
		}
		return err
	})
	require.Equal(o.t, isStale, response.Stale)
	o.requireHits(o.applyLastStatistics(o.buildReference(response.Generation)), request, response.Hits, request.Limit)
	require.EqualValues(o.t, len(response.Hits), *response.Total)
	require.EqualValues(o.t, len(response.Hits), response.Facets["status"].Values[0].Count)
	for id := range o.revoked {
		_, err := callUntilAnswered(o.ctx, func() (*client.Document, error) { return o.api.GetDocumentAsUser(o.ctx, o.name, id, readerUser) })
		requireCode(o.t, err, client.CodeNotFound)
		_, err = callUntilAnswered(o.ctx, func() (*client.Explanation, error) {
			return o.api.Explain(o.ctx, o.name, id, client.ExplainRequest{Query: commonTerm, User: readerUser})
		})
		requireCode(o.t, err, client.CodeNotFound)
	}
}

func TestHiddenDocumentsAreInNoAnswer(t *testing.T) {
	cluster := startParallelFixture(t, localcluster.Config{PartitionCount: 2, SplitOrgs: map[string]int{"split": 3}})
	orgs := []*organization{cluster.newOrganization("whole"), cluster.newOrganization("split")}
	var finishWrites []func()
	for _, org := range orgs {
		newPut := func(index int) client.Operation {
			put := org.newPut(formatID(index))
			if put.Attributes = map[string]any{"status": "open"}; index >= 10 {
				put.ACL.Deny = []string{"group:suspended"}
			}
			put.ACL.Allow = []string{"user:" + readerUser}
			return put
		}
		org.writeRange(0, 20, newPut)
		removal := org.newMembership(client.OpRemoveMember, "contractors", "user:"+readerUser)
		org.writeOperations(removal, org.newMembership(client.OpAddMember, "suspended", "group:contractors"))
		org.requireOmitted(false)

		// These repairs discard nothing, so only the closed state hides the documents.
		acl := setVersion(org.newOperation(client.OpSetACL, formatID(1)), 2)
		acl.Allow = []string{"everyone"}
		for _, write := range []client.Operation{newPut(0), acl, removal} {
			token := org.beginRepair(0, write)
			for id, put := range org.documents {
				if id == write.ID || write.Group != "" && len(put.ACL.Deny) > 0 {
					org.revoked[id] = true
				}
			}
			org.requireOmitted(false)
			finishWrites = append(finishWrites, func() {
				_, err := org.completeRepair(token, write)
				require.NoError(t, err)
				org.recordOperations(write)
			})
		}
		awaited := newPut(2)
		org.writeOperations(setVersion(org.newOperation(client.OpAwaitText, awaited.ID), awaited.Version))
		org.revoked[awaited.ID] = true
		org.requireOmitted(true)
		org.searchUntilFresh(org.api, client.SearchRequest{Query: commonTerm, User: "other"})
		response, err := callUntilAnswered(org.ctx, func() (*client.SearchResponse, error) {
			return org.searchOnce(org.api, client.SearchRequest{Query: "zzabsent"})
		})
		require.NoError(t, err)
		require.True(t, response.Stale, "stale must not tell whether a hidden text has a word")
		finishWrites = append(finishWrites, func() { org.writeOperations(awaited) })
	}

	cluster.buildNewGeneration()
	cluster.cutOver()
	for _, org := range orgs {
		org.requireOmitted(true)
	}
	for _, finishWrite := range finishWrites {
		finishWrite()
	}
	for _, org := range orgs {
		clear(org.revoked)
		org.requireOmitted(false)
	}
}
