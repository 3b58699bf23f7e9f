package search

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/genswitch/genswitch/internal/base/pb"
	"github.com/genswitch/genswitch/internal/engine/analysis"
	"github.com/genswitch/genswitch/internal/engine/blockcache"
	"github.com/genswitch/genswitch/internal/engine/parser"
	"github.com/genswitch/genswitch/internal/engine/queryplan"
	"github.com/genswitch/genswitch/internal/engine/segment"
	"github.com/genswitch/genswitch/internal/testing/corpus"
	"github.com/genswitch/genswitch/internal/testing/reference"
)

var testNoiseKey = DeriveNoiseKey([]byte("secret"), "acme")

func buildTable(t *testing.T, index *Index, documentShare float64) *pb.StatisticsTable {
	table, err := index.GetView().BuildStatisticsTable(documentShare, testNoiseKey, func() {})
	require.NoError(t, err)
	return table
}

func parseWords(scheme *analysis.Scheme, text string) *queryplan.Plan {
	return parser.ParseRequest(scheme, &pb.SearchRequest{Query: text, MatchAny: true, QueryVersion: 3}, parser.Environment{}).Plan
}

func TestTableEqualsTheCountedStatistics(t *testing.T) {
	for seed := range uint64(20) {
		random := rand.New(rand.NewPCG(seed, 1))
		scheme, index, ordinal := generateScheme(t, random), NewIndex(), Ordinal(0)
		for i := range 3 {
			var documents []reference.Document
			var ordinals []Ordinal
			for range 100 {
				documents, ordinals = append(documents, generateDocument(random, fmt.Sprint(ordinal))), append(ordinals, ordinal)
				ordinal++
			}
			built := slices.Collect(buildIndex(scheme, documents...).GetView().GetSegments())[0]
			index.Add([]*segment.Segment{built, copyToFile(t, built), copyToFile(t, built)}[i], ordinals)
		}
		query := parseWords(scheme, generateText(random, 40)+" absent")
		counted, estimated := countWithNoise(t, index, query, testNoiseKey), LookUpStatistics(query, buildTable(t, index, 0.25))
		require.Equal(t, 4*counted.DocumentCount, estimated.DocumentCount)
		require.Equal(t, []uint64{counted.TitleTokenCount, counted.ChunkTokenCount}, []uint64{estimated.TitleTokenCount / 4, estimated.ChunkTokenCount / 4})
		require.Equal(t, estimated.ChunkFrequencies, estimated.TitleFrequencies)
		for i, term := range ListScoredTerms(query) {
			expected := 4 * counted.ChunkFrequencies[i]
			if expected <= 4*maxHiddenCount {
				expected = 4
			}
			// The counted frequency has lost its fraction.
			require.InDelta(t, expected, estimated.ChunkFrequencies[i], 2, "seed %d, term %q", seed, term)
		}
	}
}

func TestTableLoadsNothingIntoTheIndexCache(t *testing.T) {
	builder, random := segment.NewBuilder(mustParseScheme(t, analysis.InitialSchemeJSON)), rand.New(rand.NewPCG(1, 1))
	ordinals, onHeap, inFile, cache := []Ordinal{0, 1, 2}, NewIndex(), NewIndex(), blockcache.NewWithBlockSize(1)
	inFile.Add(copyToCachedFile(t, cache, addDocuments(onHeap, builder, random, ordinals...)), ordinals)
	residentBytes := cache.GetResidentBytes()
	require.True(t, buildTable(t, onHeap, 1).EqualVT(buildTable(t, inFile, 1)))
	require.Equal(t, residentBytes, cache.GetResidentBytes())
}

func TestTableDiscountsDeletedDocuments(t *testing.T) {
	scheme := mustParseScheme(t, analysis.InitialSchemeJSON)
	var documents []reference.Document
	for i := range 400 {
		documents = append(documents, reference.Document{ID: fmt.Sprint(i), Body: []string{"vpn", "printer"}[i%2]})
	}
	index := buildIndex(scheme, documents...)
	for ordinal := range Ordinal(290) {
		index.Remove(ordinal)
	}
	estimated := LookUpStatistics(parseWords(scheme, "vpn"), buildTable(t, index, 1))
	require.EqualValues(t, 112, estimated.DocumentCount)
	require.Contains(t, []uint64{52, 60}, estimated.ChunkFrequencies[0], "the steps within an offset of 55")
}

func TestTableKeepsTheMostFrequentTermsWithinItsLimit(t *testing.T) {
	scheme := mustParseScheme(t, analysis.InitialSchemeJSON)
	var body strings.Builder
	for i := range maxTableTerms + 1 {
		fmt.Fprintf(&body, "w%d ", i)
	}
	var documents []reference.Document
	for i := range 40 {
		documents = append(documents, reference.Document{ID: fmt.Sprint(i), Body: []string{body.String(), "", ""}[i%3] + "vpn"})
	}
	table := buildTable(t, buildIndex(scheme, documents...), 1)
	require.LessOrEqual(t, len(table.Terms), maxTableTerms)
	require.Equal(t, []uint64{40}, LookUpStatistics(parseWords(scheme, "vpn"), table).ChunkFrequencies)
}

func TestTableDescribesTheShortDocumentsAfterTheLongOnesAreDeleted(t *testing.T) {
	scheme := mustParseScheme(t, analysis.BenchmarkSchemeJSON)
	var documents []reference.Document
	for i := range 220 {
		documents = append(documents, reference.Document{ID: fmt.Sprint(i), Body: strings.Repeat([]string{"vpn ", "printer "}[i%2], 1+2000*(1-i/110))})
	}
	index := buildIndex(scheme, documents...)
	for ordinal := range Ordinal(110) {
		index.Remove(ordinal)
	}
	estimated := LookUpStatistics(parseWords(scheme, "vpn"), buildTable(t, index, 1))
	require.EqualValues(t, 112, estimated.ChunkCount)
	require.InDelta(t, 1.25, float64(estimated.ChunkTokenCount)/float64(estimated.ChunkCount), 0.01, "the step of a mean length of 1")
	require.Contains(t, []uint64{52, 60}, estimated.ChunkFrequencies[0], "the steps within an offset of 55")
}

func BenchmarkBuildStatisticsTable(b *testing.B) {
	const documentCount, segmentDocumentCount = 100_000, 5000
	scheme, index := mustParseScheme(b, analysis.BenchmarkSchemeJSON), NewIndex()
	source := corpus.NewSynthetic(corpus.Config{Seed: 1, OrgDocumentCounts: []int{documentCount}})
	for first := 0; first < documentCount; first += segmentDocumentCount {
		builder, ordinals := segment.NewBuilder(scheme), make([]Ordinal, segmentDocumentCount)
		for i := range ordinals {
			document := source.GetDocument(first+i, 0)
			builder.Add(segment.Document{ID: document.ID, Title: []byte(document.Title), Body: []byte(document.Body)})
			ordinals[i] = Ordinal(first + i)
		}
		index.Add(builder.Finish(), ordinals)
	}
	for b.Loop() {
		table, err := index.GetView().BuildStatisticsTable(1, testNoiseKey, func() {})
		require.NoError(b, err)
		b.ReportMetric(float64(len(table.Terms)), "terms")
	}
}
