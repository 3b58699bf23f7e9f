package e2e

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/genswitch/genswitch/client"
	"github.com/genswitch/genswitch/internal/cli/localcluster"
	"github.com/genswitch/genswitch/internal/testing/reference"
)

// tableArguments give a table to each organization with 50 documents in its home partition.
var tableArguments = []string{"--table-documents=50"}

// maxSampleError is a factor, and precedes the rounding.
const maxSampleError = 1.25

// getTable returns the statistics that generation uses for request's query, or nil if it counts them.
func (o *organization) getTable(api *client.Client, generation string) *client.ScoringStatistics {
	o.t.Helper()
	o.searchUntilFresh(api, client.SearchRequest{Query: "reset vpn absent", Operator: client.OperatorOr, Generation: generation, Profile: true})
	if o.lastStatistics.TableID == "" {
		return nil
	}
	return o.lastStatistics
}

// waitForTable returns a table of generation that estimates the number of o's documents within maxSampleError.
func (o *organization) waitForTable(generation string) (table *client.ScoringStatistics) {
	o.t.Helper()
	waitUntil(o.t, "a current table", func() error {
		if table = o.getTable(o.api, generation); table == nil || !reference.IsRoundedEstimate(float64(table.DocumentCount), float64(len(o.documents)), maxSampleError) {
			return fmt.Errorf("the table is %+v for %d documents", table, len(o.documents))
		}
		return nil
	})
	return table
}

func TestTableSurvivesSplitsAndRestartsAndIsEqualOnEveryReplica(t *testing.T) {
	f := startParallelFixture(t, localcluster.Config{PartitionCount: 1, NodeArguments: tableArguments})
	large, small := f.newOrganization("large"), f.newOrganization("small")
	large.loadDocuments(480)
	small.loadDocuments(40)
	large.waitForTable(oldGeneration)
	large.requireActiveAnswers(oldGeneration)

	// The new generation's table is built from all documents, and then nothing drifts.
	f.buildNewGeneration()
	expected := large.getTable(f.api, newGeneration)
	require.NotNil(t, expected, "a ready generation has its table")
	counted := *expected
	counted.TableID, counted.Terms = "", slices.DeleteFunc(slices.Clone(expected.Terms), func(term client.TermStatistics) bool { return term.Term == "absent" })
	require.Len(t, counted.Terms, 2)
	large.lastStatistics = &counted
	large.applyLastStatistics(large.buildReference(newGeneration))
	f.cutOver()
	large.writeRange(0, 16, large.newChange)
	f.killProcesses(f.Nodes...)
	f.restartProcesses(f.Nodes...)
	f.runOnEachReplica(func(api *client.Client) { require.Equal(t, expected, large.getTable(api, newGeneration)) })

	large.splitInto(4)
	require.NotNil(t, large.getTable(f.api, newGeneration))
	f.runOnEachReplica(func(api *client.Client) { large.requireReferenceAnswers(api, newGeneration, true) })
	require.Nil(t, small.getTable(f.api, newGeneration))
	small.requireActiveAnswers(newGeneration)
}

func TestTableFollowsTheCorpusAndCursorsKeepTheirs(t *testing.T) {
	f := startParallelFixture(t, localcluster.Config{SplitOrgs: map[string]int{"acme": 2}, NodeArguments: tableArguments})
	o := f.newOrganization("acme")
	o.loadDocuments(300)
	o.waitForTable(oldGeneration)
	request := client.SearchRequest{Query: "reset vpn", Limit: 5, Profile: true}
	firstPage := o.searchUntilFresh(f.api, request)
	firstTable := o.lastStatistics

	// These do not match, so only the table can change the second page.
	o.writeRange(300, 900, func(index int) client.Operation {
		put := o.newPut(formatID(index))
		put.Title, put.Body = "", commonTerm
		return put
	})
	require.NotEqual(t, firstTable.TableID, o.waitForTable(oldGeneration).TableID)
	request.Cursor = firstPage.NextCursor
	hits := append(firstPage.Hits, o.searchUntilFresh(f.api, request).Hits...)
	o.requireHits(o.buildReference(oldGeneration).WithStatistics(firstTable), request, hits, 2*request.Limit)
	o.requireActiveAnswers(oldGeneration)

	// Edits keep the number of documents.
	o.writeRange(300, 900, func(index int) client.Operation { return o.newPut(formatID(index)) })
	index := o.buildReference(oldGeneration)
	waitUntil(t, "a table of the edited texts", func() error {
		if length := o.getTable(f.api, oldGeneration).AverageChunkLength; !reference.IsRoundedEstimate(length, index.GetMeanChunkLength(), maxSampleError) {
			return fmt.Errorf("the mean length of chunks is %.2f, expected about %.2f", length, index.GetMeanChunkLength())
		}
		return nil
	})

	o.writeRange(10, 900, func(index int) client.Operation { return o.newDelete(formatID(index)) })
	waitUntil(t, "the removal of the table", func() error {
		if table := o.getTable(f.api, oldGeneration); table != nil {
			return fmt.Errorf("the table is %+v", table)
		}
		return nil
	})
	o.requireActiveAnswers(oldGeneration)
}
