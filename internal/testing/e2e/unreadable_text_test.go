package e2e

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/genswitch/genswitch/client"
	"github.com/genswitch/genswitch/internal/cli/localcluster"
)

// collectAnswers returns what readerUser gets for each of codes, which their document ownID has, and for the words around those.
func (o *organization) collectAnswers(ownID string, codes []string) map[string]any {
	answers := map[string]any{}
	for _, query := range append([]string{strings.Join(codes, " "), "k47*", "refun*", "refand", "refunt", `"refund k4700"`, "title:refund"}, codes...) {
		response := o.searchUntilFresh(o.api, client.SearchRequest{Query: query, Operator: client.OperatorOr, Typos: client.TyposAuto, Limit: 1, Total: true, Passages: 1})
		answers["cursor length "+query], response.NextCursor = len(response.NextCursor), ""
		answers["search "+query] = response
		explanation, err := callUntilAnswered(o.ctx, func() (*client.Explanation, error) {
			return o.api.Explain(o.ctx, o.name, ownID, client.ExplainRequest{Query: query, User: readerUser, Operator: client.OperatorOr})
		})
		require.NoError(o.t, err)
		answers["explain "+query] = explanation
	}
	similar, err := callUntilAnswered(o.ctx, func() (*client.SearchResponse, error) {
		return o.api.FindSimilar(o.ctx, o.name, ownID, client.SimilarRequest{User: readerUser})
	})
	require.NoError(o.t, err)
	require.NotEmpty(o.t, similar.Hits)
	answers["similar"] = similar
	return answers
}

// newPrivatePut returns a put that only user may read.
func (o *organization) newPrivatePut(id, user, title, body string) client.Operation {
	put := o.newPut(id)
	put.Title, put.Body, put.ACL.Allow = title, body, []string{"user:" + user}
	return put
}

func listCodes(codeCount int) (codes []string) {
	for i := range codeCount {
		codes = append(codes, fmt.Sprint("k", 4700+i))
	}
	return codes
}

func TestUnreadableTextChangesNoAnswer(t *testing.T) {
	f := startParallelFixture(t, localcluster.Config{SplitOrgs: map[string]int{"split": 4}})
	codes := listCodes(12)
	for _, name := range []string{"whole", "split"} {
		o := f.newOrganization(name)
		o.writeOperations(o.newPrivatePut("own", readerUser, "refund", "refund "+strings.Join(codes, " ")), o.newPrivatePut("other", readerUser, "", "refund"))
		// The two versions have equal lengths.
		o.writeOperations(o.newPrivatePut("hidden", "bob", "unrelated", strings.Repeat("a b c d ", 300)))
		expected := o.collectAnswers("own", codes)
		o.writeOperations(o.newPrivatePut("hidden", "bob", codes[2], strings.Repeat(codes[5]+" refunt refunding k4799 ", 300)))
		require.Equal(t, expected, o.collectAnswers("own", codes), name)
	}
}

func TestCodeOfAnUnreadableDocumentScoresLikeOtherCodes(t *testing.T) {
	f := startParallelFixture(t, localcluster.Config{SplitOrgs: map[string]int{"split": 3, "split-table": 2}, NodeArguments: tableArguments})
	codes, orgs := listCodes(12), []*organization{}
	for name, documentCount := range map[string]int{"pair": 0, "small": 30, "split": 60, "table": 200, "split-table": 300} {
		o := f.newOrganization(name)
		o.loadDocuments(documentCount)
		o.writeOperations(o.newPrivatePut("own", readerUser, "", strings.Join(codes, " ")))
		// Each edit leaves an earlier version in the index. The new scheme divides the body into chunks.
		for range 10 {
			o.writeOperations(o.newPrivatePut("hidden", "bob", codes[2], strings.Repeat(codes[7]+" is my code. ", 2000)))
			o.searchUntilFresh(o.api, client.SearchRequest{Query: codes[7]})
		}
		orgs = append(orgs, o)
	}
	f.buildNewGeneration()
	for _, o := range orgs {
		require.Equal(t, strings.HasSuffix(o.name, "table"), o.getTable(f.api, newGeneration) != nil, o.name)
		for _, generation := range []string{oldGeneration, newGeneration} {
			scores := map[float64][]string{}
			for _, code := range codes {
				hits := o.searchUntilFresh(f.api, client.SearchRequest{Query: code, Generation: generation}).Hits
				require.Len(t, hits, 1)
				scores[hits[0].Score] = append(scores[hits[0].Score], code)
			}
			require.Len(t, scores, 1, "organization %s, generation %s", o.name, generation)
		}
	}
}

func TestFirstUnreadableDocumentChangesNoScore(t *testing.T) {
	o := startParallelFixture(t, localcluster.Config{}).newOrganization("acme")
	o.writeOperations(o.newPrivatePut("own", readerUser, "refund", "refund k4700"))
	request := client.SearchRequest{Query: "refund k4700"}
	expected := o.searchUntilFresh(o.api, request)
	o.writeOperations(o.newPrivatePut("hidden", "bob", "my refund", strings.Repeat("k4700 is my code. ", 2000)))
	require.Equal(t, expected, o.searchUntilFresh(o.api, request))
}
