package search

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/genswitch/genswitch/api"
	"github.com/genswitch/genswitch/internal/engine/analysis"
	"github.com/genswitch/genswitch/internal/engine/queryplan"
	"github.com/genswitch/genswitch/internal/testing/reference"
)

func countWithNoise(t *testing.T, index *Index, query *queryplan.Plan, key NoiseKey) Statistics {
	counted, err := index.GetView().NewLookup(query).CollectDocumentCounts()
	require.NoError(t, err)
	encoded := counted.Encode()
	encoded.Noise = key.ListNoise(query)
	ApplyNoise(encoded)
	return DecodeStatistics(encoded)
}

// addSegment gives documents the ordinals from firstOrdinal on.
func addSegment(index *Index, scheme *analysis.Scheme, firstOrdinal int, documents ...reference.Document) {
	ordinals := make([]Ordinal, len(documents))
	for i := range ordinals {
		ordinals[i] = Ordinal(firstOrdinal + i)
	}
	index.Add(slices.Collect(buildIndex(scheme, documents...).GetView().GetSegments())[0], ordinals)
}

func repeatDocument(documentCount int, body string) (documents []reference.Document) {
	for i := range documentCount {
		documents = append(documents, reference.Document{ID: fmt.Sprint(i), Body: body})
	}
	return documents
}

func TestNoisyStatisticsEqualTheReferenceWhileDocumentsAreDeleted(t *testing.T) {
	for seed := range uint64(20) {
		random := rand.New(rand.NewPCG(seed, 2))
		scheme, index, documents := generateScheme(t, random), NewIndex(), []reference.Document{}
		for i := range 90 {
			documents = append(documents, generateDocument(random, fmt.Sprint(i)))
		}
		addSegment(index, scheme, 0, documents[:80]...)
		addSegment(index, scheme, 80, documents[80:]...)
		query, excluded := parseWords(scheme, generateText(random, 20)+" absent"), map[string]reference.OffsetSet{}
		for _, ordinal := range random.Perm(len(documents)) {
			noisy := countWithNoise(t, index, query, DeriveNoiseKey([]byte{byte(seed)}, "acme"))
			reported := &api.ScoringStatistics{
				DocumentCount:      noisy.DocumentCount,
				AverageTitleLength: float64(noisy.TitleTokenCount) / float64(noisy.DocumentCount), AverageChunkLength: float64(noisy.ChunkTokenCount) / float64(noisy.ChunkCount),
			}
			for i, term := range ListScoredTerms(query) {
				reported.Terms = append(reported.Terms, api.TermStatistics{Term: string(term), DocumentCount: noisy.ChunkFrequencies[i]})
			}
			for term, offsets := range reference.NewIndex(scheme, documents).FindOffsets(reported) {
				excluded[term] |= ^offsets
				require.NotZero(t, ^excluded[term], "seed %d, term %q, %d documents: %+v", seed, term, len(documents), reported)
			}
			index.Remove(Ordinal(ordinal))
			documents = slices.DeleteFunc(documents, func(d reference.Document) bool { return d.ID == fmt.Sprint(ordinal) })
		}
	}
}

// The user adds one document with all codes after another, and notes for each code how many made its frequency rise. An unreadable document
// has every second code, in many chunks and in earlier versions. The advantage is that of the best guess from those numbers.
func TestPlantedDocumentsRevealOneCodeInOffsetRange(t *testing.T) {
	const codeCount = 8000
	scheme := mustParseScheme(t, analysis.BenchmarkSchemeJSON)
	var codes, hiddenCodes []string
	var queries []*queryplan.Plan
	for i := range codeCount {
		if codes = append(codes, fmt.Sprint(100_000+i)); i%2 == 1 {
			hiddenCodes = append(hiddenCodes, codes[i])
		}
	}
	for chunk := range slices.Chunk(codes, 20) {
		queries = append(queries, parseWords(scheme, strings.Join(chunk, " ")))
	}
	for _, c := range []struct {
		documentCount, offsetRange int
		hasTable                   bool
	}{{20, 8, false}, {1100, 16, false}, {5000, 16, true}} {
		index, hidden := NewIndex(), reference.Document{ID: "hidden", Title: hiddenCodes[0], Body: strings.Repeat(strings.Join(hiddenCodes, " ")+"\n\n", 5)}
		for first := 0; first < c.documentCount; first += c.documentCount / 4 {
			if addSegment(index, scheme, first, append(repeatDocument(c.documentCount/4-1, "printer jam"), hidden)...); first > 0 {
				index.Remove(Ordinal(first - 1))
			}
		}
		// riseCounts[i%2][n] is the number of codes that are frequent with n planted documents.
		var riseCounts [2][]int
		for plantedCount := 0; plantedCount <= c.offsetRange+maxHiddenCount; plantedCount++ {
			riseCounts[0], riseCounts[1] = append(riseCounts[0], 0), append(riseCounts[1], 0)
			getStatistics := func(query *queryplan.Plan) Statistics { return countWithNoise(t, index, query, testNoiseKey) }
			if c.hasTable {
				table := buildTable(t, index, 1)
				getStatistics = func(query *queryplan.Plan) Statistics { return LookUpStatistics(query, table) }
			}
			for _, query := range queries {
				for i, frequency := range getStatistics(query).ChunkFrequencies {
					if text := query.Terms[i].Text; frequency > uint64(c.offsetRange/4) {
						riseCounts[text[len(text)-1]%2][plantedCount]++
					}
				}
			}
			addSegment(index, scheme, c.documentCount+plantedCount, reference.Document{ID: "planted", Body: strings.Join(codes, " ")})
		}
		require.Equal(t, []int{0, 0, 0, 0, 0}, slices.Concat(riseCounts[0][:3], riseCounts[1][:2]), "two documents never show")
		require.Equal(t, codeCount/2, riseCounts[0][c.offsetRange+maxHiddenCount], "a code in enough documents is frequent")
		advantage, certainShare := 0.0, float64(riseCounts[1][2])/(codeCount/2)
		for plantedCount := range riseCounts[0] {
			advantage = max(advantage, float64(riseCounts[1][plantedCount]-riseCounts[0][plantedCount])/(codeCount/2))
		}
		t.Logf("%d documents: %.1f%% of the hidden codes are revealed with certainty, and the best threshold has an advantage of %.1f%%", c.documentCount, 100*certainShare, 100*advantage)
		require.InEpsilon(t, 1/float64(c.offsetRange), certainShare, 0.25)
		require.Less(t, advantage, 1/float64(c.offsetRange)+0.03)
	}
}

func TestOffsetsDifferAmongOrganizationsAndSecrets(t *testing.T) {
	query := parseWords(mustParseScheme(t, analysis.InitialSchemeJSON), "printer")
	for _, other := range []NoiseKey{DeriveNoiseKey([]byte("secret"), "other"), DeriveNoiseKey([]byte("other"), "acme")} {
		require.NotEqual(t, testNoiseKey.ListNoise(query)[1], other.ListNoise(query)[1])
	}
}
