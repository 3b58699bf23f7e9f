package history

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/genswitch/genswitch/api"
	"github.com/genswitch/genswitch/internal/engine/analysis"
	"github.com/genswitch/genswitch/internal/testing/reference"
)

func TestTableRules(t *testing.T) {
	const documentCount, scale = 6, 1000
	scheme, err := analysis.ParseScheme([]byte(analysis.InitialSchemeJSON))
	require.NoError(t, err)
	var setup []Record
	var documents []reference.Document
	// The table counts each document scale times. Each has one marker, and is one chunk.
	exact, query := api.TableStatistics{TableID: "a", DocumentCount: scale * documentCount, ChunkCount: scale * documentCount}, ""
	for index := range DocumentIndex(documentCount) {
		text := GetDocumentText(testSource, index, 1)
		setup, documents = append(setup, newWrite(newCall(1, 2), newPutChange(index, 1, publicACL))), append(documents, reference.Document{ID: text.ID, Title: text.Title, Body: text.Body})
		exact.TitleTokenCount += scale * uint64(len(scheme.Analyze([]byte(text.Title))))
		exact.ChunkTokenCount += scale * uint64(len(scheme.Analyze([]byte(text.Body))))
		exact.Terms, query = append(exact.Terms, api.TermStatistics{Term: GetMarker(index, 1), ChunkCount: scale}), query+" "+GetMarker(index, 1)
	}
	changeTable := func(change func(*api.TableStatistics)) *api.TableStatistics {
		changed := exact
		changed.Terms = slices.Clone(exact.Terms)
		change(&changed)
		return &changed
	}
	newAnswer := func(used, reported *api.TableStatistics) Record {
		search := &Search{Call: newCall(10, 11), User: testUser, Query: query, MatchAny: true, Limit: 10, Compare: true, Generation: "g1", Statistics: reported}
		for _, hit := range reference.NewIndex(scheme, documents).WithTable(used).Search(query, true) {
			index := DocumentIndex(slices.IndexFunc(documents, func(d reference.Document) bool { return d.ID == hit.ID }))
			search.Hits = append(search.Hits, Hit{Document: index, Version: 1, Score: hit.Score, TitleHash: getContent(index, 1).TitleHash})
		}
		require.Len(t, search.Hits, documentCount)
		return Record{Search: search}
	}
	differing := changeTable(func(table *api.TableStatistics) { table.Terms[0].ChunkCount += scale / 10 })
	refreshed := changeTable(func(table *api.TableStatistics) { table.TableID, table.Terms[0].ChunkCount = "b", scale+scale/10 })
	withoutTerms := changeTable(func(table *api.TableStatistics) {
		for i := range table.Terms {
			table.Terms[i].ChunkCount = 2
		}
	})
	withLongChunks := changeTable(func(table *api.TableStatistics) { table.ChunkTokenCount *= 2 })
	correct := listRecords(newAnswer(&exact, &exact))
	runRuleCases(t, setup, []ruleCase{
		{"scores of another table", RuleOneGeneration, nil, correct, listRecords(newAnswer(differing, &exact))},
		{"table is not reported", RuleOneGeneration, nil, correct, listRecords(newAnswer(differing, nil))},
		{"replicas differ in one table", RuleOneGeneration, correct, listRecords(newAnswer(refreshed, refreshed)), listRecords(newAnswer(differing, differing))},
		{"table lacks frequent terms", RuleOneGeneration, nil, correct, listRecords(newAnswer(withoutTerms, withoutTerms))},
		{"table has a wrong length", RuleOneGeneration, nil, correct, listRecords(newAnswer(withLongChunks, withLongChunks))},
	})
}
