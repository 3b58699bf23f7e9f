package search

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"runtime"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/genswitch/genswitch/internal/base/apierror"
	"github.com/genswitch/genswitch/internal/base/document"
	"github.com/genswitch/genswitch/internal/base/pb"
	"github.com/genswitch/genswitch/internal/base/synonym"
	"github.com/genswitch/genswitch/internal/engine/analysis"
)

func parseTechnicalQuery(t *testing.T, text string, environment Environment) *Query {
	scheme, err := analysis.ParseScheme([]byte(analysis.Presets[2].SchemeJSON))
	require.NoError(t, err)
	return ParseRequest(scheme, &pb.SearchRequest{Query: text}, environment)
}

// generateSerialNumbers returns words of many variants, with none of the letters before q.
func generateSerialNumbers(count int) string {
	var text []byte
	for random := rand.New(rand.NewPCG(1, 2)); count > 0; count-- {
		text = fmt.Appendf(text, " w%d%c%d%c", random.IntN(1000), 'q'+random.IntN(4), random.IntN(1000), 'q'+random.IntN(4))
	}
	return string(text)
}

func TestLongTextHasTheHighlightsAndPassagesOfAShortOne(t *testing.T) {
	text := "getUserByUserId getUserId get_user Wi-Fi 🔥 login 🔥 loginPage getByUserByGet INC0042 " + strings.Repeat("filler ", 400)
	padded := text + generateSerialNumbers(5000)
	for _, queryText := range []string{
		"login", "wifi", "🔥", "inc42", "log*", "getUser", `"get user id"`, `"by user id"`, "userByUs*", "getUserB*", `"id get user"`, "userByGet",
	} {
		query, reservedBytes := parseTechnicalQuery(t, queryText, Environment{}), int64(0)
		budget := TextBudget{ReserveMemory: func(byteCount int64) error {
			reservedBytes = byteCount
			return nil
		}}
		expected, err := query.HighlightTitle([]byte(text), document.PlainText, budget)
		require.NoError(t, err)
		require.NotEmpty(t, expected, queryText)
		require.Zero(t, reservedBytes)
		actual, err := query.HighlightTitle([]byte(padded), document.PlainText, budget)
		require.NoError(t, err)
		require.Equal(t, expected, actual, queryText)
		require.InDelta(t, analysis.SelectionBytes, reservedBytes, 4<<20, queryText)

		statistics := Statistics{DocumentCount: 9, ChunkCount: 9, ChunkTokenCount: 900, TitleTokenCount: 9,
			TitleFrequencies: make([]uint64, query.scoredCount), ChunkFrequencies: make([]uint64, query.scoredCount)}
		require.Equal(t, mustBuildPassages(t, query, statistics, text, document.HTML)[0], mustBuildPassages(t, query, statistics, padded, document.HTML)[0], queryText)
	}
}

func TestHighlightsOfALongTextStayWithinTheirReservation(t *testing.T) {
	title := []byte(generateSerialNumbers(50_000))
	for _, queryText := range []string{"w12", "w*"} {
		var start, current runtime.MemStats
		runtime.GC()
		runtime.ReadMemStats(&start)
		callCount, reservedBytes := 0, int64(0)
		_, err := parseTechnicalQuery(t, queryText, Environment{}).HighlightTitle(title, document.PlainText, TextBudget{
			ReserveMemory: func(byteCount int64) error {
				reservedBytes = byteCount
				return nil
			},
			Checkpoint: func() error {
				if callCount++; callCount%4 == 1 && callCount < 60 {
					runtime.GC()
					runtime.ReadMemStats(&current)
					require.Less(t, int64(current.HeapAlloc)-int64(start.HeapAlloc), reservedBytes, queryText)
				}
				return nil
			},
		})
		require.NoError(t, err)
		require.NotZero(t, callCount)
	}
}

func TestTextWithoutMemoryIsRefused(t *testing.T) {
	query, expected := parseTechnicalQuery(t, "w*", Environment{}), errors.New("no memory")
	_, err := query.HighlightTitle([]byte(generateSerialNumbers(5000)), document.PlainText, TextBudget{ReserveMemory: func(int64) error { return expected }})
	require.ErrorIs(t, err, expected)
	a := query.acquireAnalyzer(TextBudget{})
	require.NoError(t, a.checkSection(4<<20, 4<<20, 1), "8 MiB of one letter and a space")
	require.True(t, apierror.HasCode(a.checkSection(2<<20, 8<<20, 1<<20), apierror.TooLarge))
}

func TestThesauriStayWithinTheirCache(t *testing.T) {
	const maxBytes = 4 << 20
	encodeSets := func(seed int) *synonym.Value {
		var sets synonym.Sets
		for i := range 1000 {
			sets = append(sets, []string{fmt.Sprint("first", seed, i), fmt.Sprint("second", i), fmt.Sprint("third word ", i)})
		}
		return mustEncodeSynonyms(t, sets)
	}
	cache, query := NewThesaurusCache(maxBytes), parseTechnicalQuery(t, "word", Environment{})
	require.Same(t, cache.loadThesaurus(query, encodeSets(0), nil), cache.loadThesaurus(query, encodeSets(0), nil))
	cache = NewThesaurusCache(maxBytes)
	var start, end runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&start)
	var values []*synonym.Value
	for seed := range 12 {
		values = append(values, encodeSets(seed))
		parseTechnicalQuery(t, "word", Environment{Synonyms: values[seed], Thesauri: cache})
	}
	runtime.GC()
	runtime.ReadMemStats(&end)
	require.Less(t, int64(end.HeapAlloc)-int64(start.HeapAlloc), int64(2*maxBytes))
	require.NotZero(t, cache.entries.EstimatedSize())
	runtime.KeepAlive(values)
}

func TestMarkersOfOtherIdentifiersAreNoMatchesOfAWord(t *testing.T) {
	const tokenCount = 100_000
	var reservedBytes int64
	_, err := parseTechnicalQuery(t, "ticket", Environment{}).HighlightTitle([]byte("ticket"+strings.Repeat(" 0x0", tokenCount)), document.PlainText, TextBudget{
		ReserveMemory: func(byteCount int64) error {
			reservedBytes = byteCount
			return nil
		},
	})
	require.NoError(t, err)
	require.Less(t, reservedBytes, int64(analysis.SelectionBytes+tokenCount*(bytesPerTextToken+bytesPerTextOccurrence)))
}

func parseFoldingQuery(t *testing.T, text string) *Query {
	scheme, err := analysis.ParseScheme([]byte(`{"analyzer":{"tokenizer":"words","filters":["fold_unicode","fold_accents","split_identifiers"]}}`))
	require.NoError(t, err)
	return ParseRequest(scheme, &pb.SearchRequest{Query: text}, Environment{})
}

func TestHugeTokenIsReservedBeforeItsAnalysis(t *testing.T) {
	query, expected := parseFoldingQuery(t, "ticket"), errors.New("no memory")
	for _, start := range []string{"ticket ", "ticket" + generateSerialNumbers(40_000) + " "} {
		title := []byte(start + strings.Repeat("\ufdfa", 500_000))
		largeReservationCount, lastReservedBytes := 0, int64(0)
		highlights, err := query.HighlightTitle(title, document.PlainText, TextBudget{ReserveMemory: func(byteCount int64) error {
			if lastReservedBytes = byteCount; byteCount > 40<<20 {
				largeReservationCount++
			}
			return nil
		}})
		require.NoError(t, err)
		require.Equal(t, [][2]int{{0, 6}}, highlights)
		require.Greater(t, lastReservedBytes, int64(40<<20))
		for refusedIndex := range largeReservationCount {
			index := -1
			_, err = query.HighlightTitle(title, document.PlainText, TextBudget{ReserveMemory: func(byteCount int64) error {
				if byteCount > 40<<20 {
					if index++; index == refusedIndex {
						return expected
					}
				}
				return nil
			}})
			require.ErrorIs(t, err, expected)
		}
	}
}

func TestSnippetAnalyzesAHugeTokenOnlyIfItsMatchFollows(t *testing.T) {
	body := []byte("first " + strings.Repeat("\ufdfa", 100_000) + " second")
	readBody := func(int, int) ([]byte, int, error) { return body, 0, nil }
	for word, expectsReservation := range map[string]bool{"first": false, "second": true} {
		hasReserved := false
		snippet, highlights, err := parseFoldingQuery(t, word).BuildSnippet(Hit{ChunkEnd: uint32(len(body))}, readBody, TextBudget{ReserveMemory: func(int64) error {
			hasReserved = true
			return nil
		}})
		require.NoError(t, err)
		require.Len(t, highlights, 1)
		require.Equal(t, word, snippet[highlights[0][0]:highlights[0][1]])
		require.Equal(t, expectsReservation, hasReserved, word)
	}
}
