package search

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/genswitch/genswitch/internal/base/document"
	"github.com/genswitch/genswitch/internal/base/pb"
	"github.com/genswitch/genswitch/internal/base/synonym"
	"github.com/genswitch/genswitch/internal/engine/analysis"
	"github.com/genswitch/genswitch/internal/engine/highlight"
	"github.com/genswitch/genswitch/internal/engine/parser"
	"github.com/genswitch/genswitch/internal/engine/segment"
	"github.com/genswitch/genswitch/internal/engine/typo"
	"github.com/genswitch/genswitch/internal/testing/reference"
)

func (q testQuery) buildReferenceRequest() reference.Request {
	request := reference.Request{Query: q.text, MatchAny: q.matchAny, Corrections: q.GetExpansion().GetCorrections()}
	for _, set := range q.GetExpansion().GetSynonyms() {
		request.Synonyms = append(request.Synonyms, set.Entries)
	}
	return request
}

func mustEncodeSynonyms(t *testing.T, sets synonym.Sets) *synonym.Value {
	encoded, err := sets.Encode()
	require.NoError(t, err)
	return &synonym.Value{Encoded: encoded}
}

// addTypos makes up to editCount random edits of letters.
func addTypos(random *rand.Rand, text string, editCount int) string {
	runes := []rune(text)
	for ; editCount > 0 && len(runes) > 1; editCount-- {
		if i := random.IntN(len(runes) - 1); analysis.IsOrdinaryWord(string(runes[i : i+2])) {
			first, second := runes[i], runes[i+1]
			runes = slices.Replace(runes, i, i+2, selectOne(random, []rune{second}, []rune{second, first}, []rune{'e', second}, []rune{first, 'a', second})...)
		}
	}
	return string(runes)
}

func TestEditMatcherFindsExactlyTheNeighbors(t *testing.T) {
	scheme, matchCount := mustParseScheme(t, `{"analyzer":{"tokenizer":"whitespace"}}`), 0
	for seed, alphabet := range []string{"ab", "abcz", "aéÿ1", "aбв東", "абвгдеж", "abcdefghijklmnop", "ałşệª\u0301α", "şčя", "한국어a"} {
		random := rand.New(rand.NewPCG(uint64(seed), 3))
		generateTerm := func() string {
			runes := make([]rune, 1+random.IntN(2+40/len([]rune(alphabet))))
			for i := range runes {
				runes[i] = selectOne(random, []rune(alphabet)...)
			}
			return string(runes)
		}
		terms := make([]string, 1500)
		for i := range terms {
			terms[i] = generateTerm()
		}
		source := copyToFile(t, buildIndex(scheme, reference.Document{Body: strings.Join(terms, " ")}).GetView().sources[0])
		for range 80 {
			word, editCount, isPrefix := addTypos(random, selectOne(random, terms...), 1), 1+random.IntN(2), random.IntN(3) == 0
			if len([]rune(word)) <= editCount {
				continue
			}
			var expected, actual []string
			for _, term := range terms {
				if text := reference.FindEditedText(word, term, editCount, isPrefix); text != "" {
					expected = append(expected, text)
				}
			}
			require.NoError(t, source.Read(func() error {
				matcher := segment.NewEditMatcher(word, editCount, isPrefix)
				matcher.VisitMatches(source, analysis.PlainNamespace, func(text []byte) { actual = append(actual, string(text)) })
				return nil
			}))
			slices.Sort(expected)
			require.Equal(t, slices.Compact(expected), actual, "word=%q, editCount=%d, isPrefix=%t", word, editCount, isPrefix)
			matchCount += len(actual)
		}
	}
	require.Greater(t, matchCount, 2000)
}

// newPartitionedCounter spreads documents over three partitions of two segments, with a dead copy of each unreadable one.
func newPartitionedCounter(t *testing.T, scheme *analysis.Scheme, readable, unreadable []reference.Document) typo.CountFunc {
	var views []*View
	for partition := range 3 {
		index, builder, ordinals := NewIndex(), segment.NewBuilder(scheme), []Ordinal(nil)
		all := slices.Concat(readable, unreadable, unreadable)
		for _, residue := range []int{partition, partition + 3} {
			for i := residue; i < len(all); i += 6 {
				builder.Add(segment.Document{Title: []byte(all[i].Title), Body: []byte(all[i].Body)})
				ordinals = append(ordinals, Ordinal(i))
			}
			index.Add(builder.Finish(), ordinals)
			ordinals = nil
		}
		for i := len(readable) + len(unreadable); i < len(all); i++ {
			index.Remove(Ordinal(i))
		}
		views = append(views, index.GetView())
	}
	accept := func(ordinal Ordinal, _ uint64) bool {
		return int(ordinal) < len(readable) || int(ordinal) >= len(readable)+len(unreadable)
	}
	return func(words []*pb.Correction, editCount int) (sums []*pb.Correction, _ error) {
		for i, view := range views {
			options := Options{Accept: accept, Grants: newTestGrants(view, accept, i == 0)}
			counts, err := view.NewLookup(parser.ParseQuery(scheme, "", false).Plan).CountCandidates(t.Context(), options, words, editCount)
			if require.NoError(t, err); i == 0 {
				sums = counts
			} else {
				typo.AddCounts(sums, counts)
			}
		}
		return sums, nil
	}
}

// The reference chooses corrections from the readable documents alone, so no other document may affect them.
func TestExpandedQueriesMatchReference(t *testing.T) {
	var correctedCount, expandedCount int
	for seed := range uint64(16) {
		random := rand.New(rand.NewPCG(seed, 4))
		scheme := generateScheme(t, random)
		if seed%2 == 0 {
			scheme.Analyzer = mustParseScheme(t, analysis.Presets[1+seed%3].SchemeJSON).Analyzer
		}
		scheme.Scorer.Boosts = analysis.Boosts{
			ExactWordBoost: selectOne(random, 0, 0.2, 5), AdjacencyBoost: selectOne(random, 0, 0.2, 5),
			Recency: analysis.Recency{Attribute: "updated", HalfLifeDays: 7, Boost: selectOne(random, 0, 0, 1.0)},
		}
		documents, sets := make([]reference.Document, selectOne(random, 20, 60, 240)), synonym.Sets{}
		ageDays := map[string]float64{}
		for i := range documents {
			documents[i] = generateDocument(random, fmt.Sprint("d", i))
			ageDays[documents[i].ID] = 40*random.Float64() - 5
		}
		for range 3 {
			sets = append(sets, []string{selectOne(random, vocabulary[:13]...), selectOne(random, vocabulary[:5]...) + " " + selectOne(random, vocabulary[:5]...), "waa"})
		}
		environment, readableCount := parser.Environment{Synonyms: mustEncodeSynonyms(t, sets)}, len(documents)/selectOne(random, 2, 20)
		view, expectedIndex := buildIndex(scheme, documents...).GetView(), reference.NewIndex(scheme, documents)
		countExpected, count := reference.NewIndex(scheme, documents[:readableCount]).CountCandidates, newPartitionedCounter(t, scheme, documents[:readableCount], documents[readableCount:])
		for range 30 {
			text := strings.Replace(addTypos(random, generateQuery(random), random.IntN(4)), "vpn ", "vpn", random.IntN(2))
			request := &pb.SearchRequest{Query: text, MatchAny: random.IntN(2) == 0, CorrectsTypos: true, QueryVersion: 2}
			description, query := fmt.Sprintf("seed=%d, request=%v", seed, request), parser.ParseRequest(scheme, request, environment)
			corrections, _ := typo.FindCorrections(query.ListCorrectableWords(), count)
			expectedCorrections, _ := typo.FindCorrections(query.ListCorrectableWords(), countExpected)
			require.Equal(t, fmt.Sprint(expectedCorrections), fmt.Sprint(corrections), description)

			query = query.ApplyCorrections(request, corrections)
			correctedCount, expandedCount = correctedCount+len(corrections), expandedCount+len(query.GetExpansion().GetSynonyms())
			lookup, limit := view.NewLookup(query.Plan), selectOne(random, 2, len(documents))
			lookup.GetTime = func(ordinal Ordinal) float64 { return -secondsPerDay * ageDays[documents[ordinal].ID] }
			statistics, err := lookup.CollectStatistics()
			require.NoError(t, err)
			hits, err := lookup.Search(t.Context(), Options{Statistics: statistics, Limit: limit})
			require.NoError(t, err)
			expected := expectedIndex.FindHits(reference.Request{Query: text, MatchAny: request.MatchAny, Synonyms: sets, Corrections: corrections, AgeDaysByID: ageDays})
			require.NoError(t, reference.CompareHits(expected, convertHits(hits), limit), description)
			if len(hits) > 0 {
				checkSnippet(t, testQuery{query, text, request.MatchAny}, hits[0], documents[hits[0].Ordinal].Body)
				checkPassages(t, query, statistics, documents[hits[0].Ordinal].Body)
			}
		}
	}
	require.Greater(t, min(correctedCount, expandedCount), 50)
}

func mustBuildPassages(t *testing.T, query *parser.Query, statistics Statistics, body string, contentType document.ContentType) []*pb.Passage {
	weights, err := WeighChunks(query.Plan, statistics)
	require.NoError(t, err)
	passages, err := highlight.NewHighlighter(query.Plan).NewPassageBuilder(weights).BuildPassages([]byte(body), contentType, 3, highlight.Budget{}, func(int) error { return nil })
	require.NoError(t, err)
	return passages
}

// checkPassages requires the first passage to be the chunk that Explain finds best.
func checkPassages(t *testing.T, query *parser.Query, statistics Statistics, body string) {
	t.Helper()
	explanation, err := Explain(t.Context(), query.Plan, segment.Document{Body: []byte(body)}, 0, nil, statistics)
	require.NoError(t, err)
	for i, passage := range mustBuildPassages(t, query, statistics, body, document.Undeclared) {
		if require.Equal(t, body[passage.Start:passage.End], passage.Text); i == 0 && query.ScoredPrefixCount == 0 {
			require.InDelta(t, explanation.Chunk.Score, passage.Score, 1e-9)
		}
	}
}
