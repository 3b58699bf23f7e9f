package search

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/genswitch/genswitch/internal/base/pb"
	"github.com/genswitch/genswitch/internal/engine/parser"
	"github.com/genswitch/genswitch/internal/engine/segment"
	"github.com/genswitch/genswitch/internal/testing/reference"
)

const propertySeedCount = 2

func newRequest(text string, matchAny, correctsTypos bool) *pb.SearchRequest {
	return &pb.SearchRequest{Query: text, MatchAny: matchAny, CorrectsTypos: correctsTypos, QueryVersion: 2}
}

func (c *ticketCorpus) findScores(request *pb.SearchRequest) map[string]float64 {
	hits, _ := c.runSearch(request)
	return mapScores(hits)
}

func mapScores(hits []Hit) map[string]float64 {
	scores := map[string]float64{}
	for _, hit := range hits {
		scores[hit.ID] = hit.Score
	}
	return scores
}

func (c *ticketCorpus) requireHitsInclude(request, other *pb.SearchRequest) {
	scores := c.findScores(request)
	for id := range c.findScores(other) {
		require.Contains(c.t, scores, id, "%v lacks a hit of %v", request, other)
	}
}

func (c *ticketCorpus) requireEqualScores(request, other *pb.SearchRequest) {
	require.InDeltaMapValues(c.t, c.findScores(request), c.findScores(other), 1e-12, "%v differs from %v", request, other)
}

func TestTyposKeepTheHitsOfTheTypedAndTheCorrectedQuery(t *testing.T) {
	visitTicketCorpora(t, propertySeedCount, func(c *ticketCorpus) {
		correctedCount := 0
		for range 200 {
			request := newRequest(c.generateQuery(2), c.random.IntN(3) == 0, true)
			request.IsPlain = c.random.IntN(10) == 0
			exact := request.CloneVT()
			exact.CorrectsTypos = false
			c.requireHitsInclude(request, exact)
			_, query := c.runSearch(request)
			if exact.Query = parser.FormatCorrectedQuery(request, query.GetExpansion()); exact.Query != "" {
				c.requireHitsInclude(request, exact)
				correctedCount++
			}
		}
		require.Greater(c.t, correctedCount, 20)
	})
}

// Another partition, and a later page, have only the expansion.
func TestTheExpansionAloneGivesTheSameQuery(t *testing.T) {
	visitTicketCorpora(t, propertySeedCount, func(c *ticketCorpus) {
		for range 100 {
			request := newRequest(c.insertCondition(c.generateQuery(1), selectOne(c.random, "", "status:open")), c.random.IntN(3) == 0, true)
			_, query := c.runSearch(request)
			request.Statistics = &pb.Statistics{Expansion: query.GetExpansion()}
			require.Equal(c.t, query.Terms, parser.ParseRequest(c.scheme, request, parser.Environment{}).Terms, "%v", request)
		}
	})
}

func TestTicketQueriesMatchReference(t *testing.T) {
	visitTicketCorpora(t, propertySeedCount, func(c *ticketCorpus) {
		index := reference.NewIndex(c.scheme, c.documents)
		for range 100 {
			request := newRequest(c.generateQuery(1), c.random.IntN(3) == 0, true)
			hits, query := c.runSearch(request)
			expected := index.FindHits(reference.Request{Query: request.Query, MatchAny: request.MatchAny, Synonyms: ticketSynonyms, Corrections: query.GetExpansion().GetCorrections()})
			require.NoError(c.t, reference.CompareHits(expected, convertHits(hits), len(c.documents)), "%v", request)
		}
	})
}

func TestSynonymFindsEveryHitOfEachQuotedEntry(t *testing.T) {
	visitTicketCorpora(t, propertySeedCount, func(c *ticketCorpus) {
		for _, set := range ticketSynonyms {
			for _, typed := range set {
				for _, entry := range set {
					c.requireHitsInclude(newRequest(typed, false, false), newRequest(`"`+entry+`"`, false, false))
				}
			}
		}
	})
}

func TestOrderOfOperandsChangesNoScore(t *testing.T) {
	visitTicketCorpora(t, propertySeedCount, func(c *ticketCorpus) {
		for range 100 {
			operands, matchAny := make([]string, 2+c.random.IntN(2)), c.random.IntN(3) == 0
			for i := range operands {
				operands[i] = "(" + c.generateWords() + ")"
			}
			request := newRequest(strings.Join(operands, " OR "), matchAny, true)
			slices.Reverse(operands)
			c.requireEqualScores(request, newRequest(strings.Join(operands, " OR "), matchAny, true))
		}
	})
}

func TestScoreWithoutBoostsIsTheSumOfItsExplanation(t *testing.T) {
	visitTicketCorpora(t, propertySeedCount, func(c *ticketCorpus) {
		c.scheme.Scorer.ExactWordBoost, c.scheme.Scorer.AdjacencyBoost = 0, 0
		for range 100 {
			request := newRequest(c.generateQuery(0), true, true)
			hits, query := c.runSearch(request)
			statistics, err := c.view.NewLookup(query.Plan).CollectStatistics()
			require.NoError(c.t, err)
			for _, hit := range hits[:min(len(hits), 1)] {
				text := c.documents[hit.Ordinal]
				explanation, err := Explain(c.t.Context(), query.Plan, segment.Document{Title: []byte(text.Title), Body: []byte(text.Body)}, 0, nil, statistics)
				require.NoError(c.t, err)
				require.InDelta(c.t, hit.Score, explanation.Title.Score+explanation.Chunk.Score, 1e-12, "%v", request)
			}
		}
	})
}

func (c *ticketCorpus) requireExactMatchesFirst() {
	for _, word := range strings.Fields(strings.Join(ticketWords, " ")) {
		for _, text := range []string{word, word + "*", word + " zzz"} {
			matchAny := strings.Contains(text, " ")
			exact := c.findScores(newRequest(text, matchAny, false))
			hits, _ := c.runSearch(newRequest(text, matchAny, true))
			for _, hit := range hits[:len(exact)] {
				require.Contains(c.t, exact, hit.ID, "query=%s, title_boost=%g", text, c.scheme.Scorer.TitleBoost)
			}
		}
	}
}

func TestExactMatchesOfOneWordRankFirst(t *testing.T) {
	visitTicketCorpora(t, propertySeedCount, (*ticketCorpus).requireExactMatchesFirst)
}

func TestExactMatchesRankFirstUnderAnyTitleBoost(t *testing.T) {
	visitTicketCorpora(t, 1, func(c *ticketCorpus) {
		for _, c.scheme.Scorer.TitleBoost = range []float64{0, 1e-60, 0.001, 0.1, 1000} {
			if c.view = buildIndex(c.scheme, c.documents...).GetView(); c.scheme.Scorer.TitleBoost >= parser.MinFieldRatio {
				c.requireExactMatchesFirst()
			}
			index := reference.NewIndex(c.scheme, c.documents)
			for range 30 {
				request := newRequest(c.generateQuery(1), c.random.IntN(3) == 0, true)
				query := parseCorrected(c.t, c.view, c.scheme, request, c.environment)
				expected := index.FindHits(reference.Request{Query: request.Query, MatchAny: request.MatchAny, Synonyms: ticketSynonyms, Corrections: query.GetExpansion().GetCorrections()})
				require.NoError(c.t, reference.CompareHits(expected, convertHits(searchView(c.t, c.view, query, Options{Limit: 3})), 3), "%v", request)
			}
		}
	})
}

func TestTitleBoostLetsNoOtherWordOutweighARequiredExactWord(t *testing.T) {
	scheme := mustParseScheme(t, `{"analyzer":{"tokenizer":"simple"},"scorer":{"type":"bm25","title_boost":1000}}`)
	view := buildIndex(scheme, reference.Document{ID: "exact", Body: "form vpn"}, reference.Document{ID: "corrected", Title: "vpn", Body: "from"}).GetView()
	hits := searchView(t, view, parseCorrected(t, view, scheme, newRequest("form vpn", false, true), parser.Environment{}), Options{Limit: 2})
	require.Len(t, hits, 2)
	require.Equal(t, "exact", hits[0].ID)
}

func TestConditionChangesNoHitOrScoreOfTheWords(t *testing.T) {
	visitTicketCorpora(t, propertySeedCount, func(c *ticketCorpus) {
		for range 200 {
			condition := selectOne(c.random, "status:open", "-status:new", "NOT status:new", "status:(new OR open)", "(status:new OR status:open)", "-(status:new AND status:open)")
			words := strings.Fields(c.generateWords() + " " + c.generateText(c.random.IntN(3)))
			request := newRequest(strings.Join(words, " "), c.random.IntN(3) == 0, c.random.IntN(2) == 0)
			other, index := request.CloneVT(), c.random.IntN(len(words))
			if other.Query = c.insertCondition(request.Query, condition); c.random.IntN(4) == 0 && !strings.ContainsAny(words[index], "()") {
				words[index] = "(" + words[index] + " " + condition + ")"
				other.Query = strings.Join(words, " ")
			}
			c.requireEqualScores(request, other)
			expected, err := parser.ParseRequest(c.scheme, newRequest(condition, false, false), c.environment).ParseFilter(nil, time.Time{}, nil)
			require.NoError(c.t, err)
			actual, err := parser.ParseRequest(c.scheme, other, c.environment).ParseFilter(nil, time.Time{}, nil)
			require.NoError(c.t, err)
			require.Equal(c.t, expected, actual, "%v", other)
		}
	})
}

func TestLaterPageFindsATypedWordThatNoDocumentHadAtTheFirst(t *testing.T) {
	scheme, documents := getPreset(t, "english"), []reference.Document{{ID: "corrected", Body: "upgrade support team"}, {ID: "typed", Body: "upgarde supportteam"}}
	for _, text := range []string{"upgarde", "upgard*", "supportteam"} {
		request := newRequest(text, false, true)
		query := parseCorrected(t, buildIndex(scheme, documents[0]).GetView(), scheme, request, parser.Environment{})
		require.NotEmpty(t, parser.FormatCorrectedQuery(request, query.GetExpansion()), text)
		require.Len(t, searchView(t, buildIndex(scheme, documents...).GetView(), query, Options{Limit: 2}), 2, text)
	}
}
