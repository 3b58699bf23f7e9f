package e2e

import (
	"encoding/json"
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/genswitch/genswitch/client"
	"github.com/genswitch/genswitch/internal/cli/localcluster"
)

const fieldsSchemeJSON = `{"analyzer": {"tokenizer": "simple", "filters": ["lowercase"]}, "fields": {"requester": {"boost": 2}, "tags": {}, "order": {}}}`

func writeFieldTickets(org *organization) {
	newTicket := func(id, body, reader string, attributes client.Attributes) client.Operation {
		put := org.newOperation(client.OpPut, id)
		put.Body, put.Attributes, put.ACL = body, attributes, &client.ACL{Version: 1, Allow: []string{reader}}
		return put
	}
	org.writeOperations(
		newTicket("a", "printer offline", "everyone", client.Attributes{"requester": "ann@example.com", "tags": []string{"refund", "vip"}, "status": "open"}),
		newTicket("b", "printer jam, as ann said", "everyone", client.Attributes{"requester": "Annabel Marten", "order": 48213, "status": "closed"}),
		newTicket("c", "printer refund", "everyone", client.Attributes{"status": "open"}),
		newTicket("private", "printer", "user:other", client.Attributes{"requester": "Ann Martyn"}))
	// With these, searches read columns, and "marten" and "martyn" have a likelier spelling.
	org.writeRange(0, 300, func(i int) client.Operation {
		return newTicket(formatID(i), "martin", "everyone", client.Attributes{"requester": fmt.Sprint("user", i), "tags": "martens"})
	})
}

func TestFieldsMatchAttributesAsText(t *testing.T) {
	f := startParallelFixture(t, localcluster.Config{PartitionCount: 2})
	org := f.newOrganization("acme")
	writeFieldTickets(org)
	require.NoError(t, discardResult(f.api.CreateGeneration(f.ctx, client.CreateGenerationRequest{Name: newGeneration, Scheme: json.RawMessage(fieldsSchemeJSON)})))
	f.waitUntilNewGenerationIsReady()
	require.Equal(t, f.getNewGeneration().Progress.BytesTotal, f.getNewGeneration().Progress.BytesShared)
	f.cutOver()
	_, scoped := f.createToken(client.CreateTokenRequest{Role: client.RoleSearch, Orgs: []string{org.name}, User: readerUser, Attributes: []string{"tags"}})
	var wholeHits []client.Hit
	for _, partitionCount := range []int{1, 4} {
		org.splitInto(partitionCount)
		for query, expectedIDs := range map[string][]string{
			"ann@example.com": {"a"}, "printer refund": {"a", "c"}, "printer -refund": {"b"}, "annab*": {"b"}, "48213": {"b"}, `"refund vip"`: nil,
			"requester:ann*": {"a", "b"}, "printer requester:ANN": {"a"}, "printer -requester:marten": {"a", "c"}, "title:ann": nil, "open": nil, "martyn": nil,
		} {
			org.requireMatchingIDs(f.api, client.SearchRequest{Query: query}, expectedIDs...)
			org.requireMatchingIDs(f.api, client.SearchRequest{Query: query, Total: true, Sort: &client.Sort{Attribute: "status"}}, expectedIDs...)
		}
		org.requireMatchingIDs(scoped, client.SearchRequest{Query: "ann OR vip OR marten"}, "a", "b")
		org.requireMatchingIDs(scoped, client.SearchRequest{Query: "ann OR requester:ann*"}, "b")
		org.requireMatchingIDs(scoped, client.SearchRequest{Query: "printer -example"}, "a", "b", "c")

		response := org.searchUntilFresh(f.api, client.SearchRequest{Query: "printer ann", Facets: []string{"status"}})
		require.Equal(t, []any{"a", "b", int64(2), 2}, []any{response.Hits[0].ID, response.Hits[1].ID, *response.Total, len(response.Facets["status"].Values)})
		if wholeHits == nil {
			wholeHits = response.Hits
		}
		require.Equal(t, wholeHits, response.Hits)
		explanation, err := f.api.Explain(f.ctx, org.name, "a", client.ExplainRequest{Query: "printer ann requester:exam*", User: readerUser})
		require.NoError(t, err)
		require.Equal(t, []client.FieldMatch{{Field: "requester", Terms: []string{"ann"}, Boost: 2, Score: explanation.Fields[0].Score}}, explanation.Fields)
		require.Equal(t, response.Hits[0].Score, explanation.Score)
		require.InDelta(t, explanation.Score, explanation.Chunk.Score+explanation.Fields[0].Score, 1e-9)

		correctQuery := func(api *client.Client, query string) string {
			return org.searchUntilFresh(api, client.SearchRequest{Query: query, Typos: client.TyposAuto}).CorrectedQuery
		}
		require.Equal(t, []string{"", "martin"}, []string{correctQuery(f.api, "martens"), correctQuery(f.api, "martyn")})
	}
	require.Regexp(t, `\(fields\)(?s:.*)requester +ann +2 `, f.runClientCommand(0, "", "explain", "ann", "--id", "a", "--org", org.name, "--user", readerUser))

	update := org.documents["a"]
	update.Version, update.Attributes = 1000, client.Attributes{"requester": "Bob"}
	require.NoError(t, discardResult(f.api.SetAttributes(f.ctx, org.name, "a", client.AttributeUpdate{Version: update.Version, Attributes: update.Attributes})))
	org.recordOperations(update)
	org.requireMatchingIDs(f.api, client.SearchRequest{Query: "example OR vip"})
	org.requireMatchingIDs(f.api, client.SearchRequest{Query: "bob printer"}, "a")
	f.rollBack()
	org.requireMatchingIDs(f.api, client.SearchRequest{Query: "bob printer"})
}
