package history

import (
	"math"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/genswitch/genswitch/api"
	"github.com/genswitch/genswitch/internal/engine/analysis"
	"github.com/genswitch/genswitch/internal/testing/reference"
)

func TestStatisticsRules(t *testing.T) {
	const documentCount = 6
	defer func(previous uint64) { minCheckedTableDocuments = previous }(minCheckedTableDocuments)
	minCheckedTableDocuments = 1
	scheme, err := analysis.ParseScheme([]byte(analysis.InitialSchemeJSON))
	require.NoError(t, err)
	var setup []Record
	var documents []reference.Document
	// Each document has one marker, and is one chunk.
	exact, query := api.ScoringStatistics{TableID: "a", DocumentCount: documentCount}, ""
	for index := range DocumentIndex(documentCount) {
		text := GetDocumentText(testSource, index, 1)
		setup, documents = append(setup, newWrite(newCall(1, 2), newPutChange(index, 1, publicACL))), append(documents, reference.Document{ID: text.ID, Title: text.Title, Body: text.Body})
		exact.AverageTitleLength += float64(len(scheme.Analyze([]byte(text.Title)))) / documentCount
		exact.AverageChunkLength += float64(len(scheme.Analyze([]byte(text.Body)))) / documentCount
		exact.Terms, query = append(exact.Terms, api.TermStatistics{Term: GetMarker(index, 1), DocumentCount: 1}), query+" "+GetMarker(index, 1)
	}
	changeTable := func(change func(*api.ScoringStatistics)) *api.ScoringStatistics {
		changed := exact
		changed.Terms = slices.Clone(exact.Terms)
		change(&changed)
		return &changed
	}
	newAnswer := func(used, reported *api.ScoringStatistics) Record {
		search := &Search{Call: newCall(10, 11), User: testUser, Query: query, MatchAny: true, Limit: 10, Compare: true, Generation: "g1", Statistics: reported}
		for _, hit := range reference.NewIndex(scheme, documents).WithStatistics(used).Search(query, true) {
			index := DocumentIndex(slices.IndexFunc(documents, func(d reference.Document) bool { return d.ID == hit.ID }))
			search.Hits = append(search.Hits, Hit{Document: index, Version: 1, Score: hit.Score, TitleHash: getContent(index, 1).TitleHash})
		}
		require.Len(t, search.Hits, documentCount)
		return Record{Search: search}
	}
	differing := changeTable(func(table *api.ScoringStatistics) { table.Terms[0].DocumentCount = 2 })
	refreshed := changeTable(func(table *api.ScoringStatistics) { table.TableID, table.Terms[0].DocumentCount = "b", 2 })
	withoutTerms := changeTable(func(table *api.ScoringStatistics) {
		for i := range table.Terms {
			table.Terms[i].DocumentCount = 0
		}
	})
	withLongChunks := changeTable(func(table *api.ScoringStatistics) { table.AverageChunkLength *= 2 })
	doubled := changeTable(func(table *api.ScoringStatistics) {
		table.TableID, table.DocumentCount = "c", 2*documentCount
		for i := range table.Terms {
			table.Terms[i].DocumentCount *= 2
		}
	})
	delayAnswer := func(answer Record) Record {
		answer.Search.Start, answer.Search.End = answer.Search.Start+loadDriftTime, answer.Search.End+loadDriftTime
		return answer
	}
	// With an offset below 4, six documents are too few for their own lengths.
	noisy := changeTable(func(table *api.ScoringStatistics) {
		table.TableID, table.DocumentCount, table.AverageTitleLength, table.AverageChunkLength = "", 7, 6, 96
	})
	withoutNoise := changeTable(func(table *api.ScoringStatistics) { table.TableID = "" })
	withFrequentTerm, withOtherOffset := *noisy, *noisy
	withFrequentTerm.Terms = slices.Concat([]api.TermStatistics{{Term: noisy.Terms[0].Term, DocumentCount: 7}}, noisy.Terms[1:])
	roundLength := func(length float64) float64 {
		fraction, exponent := math.Frexp(length)
		return math.Ldexp(math.Floor(4*fraction)/4+0.125, exponent)
	}
	withOtherOffset.DocumentCount = 10
	withOtherOffset.AverageTitleLength, withOtherOffset.AverageChunkLength = roundLength(exact.AverageTitleLength), roundLength(exact.AverageChunkLength)
	correct := listRecords(newAnswer(&exact, &exact))
	runRuleCases(t, setup, []ruleCase{
		{"scores of another table", RuleOneGeneration, nil, correct, listRecords(newAnswer(differing, &exact))},
		{"table is not reported", RuleOneGeneration, nil, correct, listRecords(newAnswer(differing, nil))},
		{"replicas differ in one table", RuleOneGeneration, correct, listRecords(newAnswer(refreshed, refreshed)), listRecords(newAnswer(differing, differing))},
		{"table lacks frequent terms", RuleOneGeneration, nil, correct, listRecords(newAnswer(withoutTerms, withoutTerms))},
		{"table has a wrong length", RuleOneGeneration, nil, correct, listRecords(newAnswer(withLongChunks, withLongChunks))},
		{"table has twice the documents", RuleOneGeneration, correct, listRecords(newAnswer(doubled, doubled)), listRecords(delayAnswer(newAnswer(doubled, doubled)))},
		{"counts have no noise", RuleOneGeneration, nil, listRecords(newAnswer(noisy, noisy)), listRecords(newAnswer(withoutNoise, withoutNoise))},
		{"term of one document is frequent", RuleOneGeneration, nil, listRecords(newAnswer(&withOtherOffset, &withOtherOffset)), listRecords(newAnswer(&withFrequentTerm, &withFrequentTerm))},
		{"offset changes", RuleOneGeneration, listRecords(newAnswer(noisy, noisy)), listRecords(newAnswer(noisy, noisy)), listRecords(newAnswer(&withOtherOffset, &withOtherOffset))},
	})
}
