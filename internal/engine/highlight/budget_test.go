package highlight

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
	"github.com/genswitch/genswitch/internal/engine/analysis"
	"github.com/genswitch/genswitch/internal/engine/parser"
	"github.com/genswitch/genswitch/internal/engine/search"
)

func newTechnicalHighlighter(t *testing.T, text string) *Highlighter {
	scheme, err := analysis.ParseScheme([]byte(analysis.Presets[2].SchemeJSON))
	require.NoError(t, err)
	return NewHighlighter(parser.ParseQuery(scheme, text, false).Plan)
}

func mustBuildPassages(t *testing.T, h *Highlighter, body string) []*pb.Passage {
	weights, err := search.WeighChunks(h.Plan, search.Statistics{DocumentCount: 9, ChunkCount: 9, ChunkTokenCount: 900, TitleTokenCount: 9,
		TitleFrequencies: make([]uint64, h.ScoredCount), ChunkFrequencies: make([]uint64, h.ScoredCount)})
	require.NoError(t, err)
	passages, err := h.NewPassageBuilder(weights).BuildPassages([]byte(body), document.HTML, 3, Budget{}, func(int) error { return nil })
	require.NoError(t, err)
	return passages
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
		highlighter, reservedBytes := newTechnicalHighlighter(t, queryText), int64(0)
		budget := Budget{ReserveMemory: func(byteCount int64) error {
			reservedBytes = byteCount
			return nil
		}}
		expected, err := highlighter.HighlightTitle([]byte(text), document.PlainText, budget)
		require.NoError(t, err)
		require.NotEmpty(t, expected, queryText)
		require.Zero(t, reservedBytes)
		actual, err := highlighter.HighlightTitle([]byte(padded), document.PlainText, budget)
		require.NoError(t, err)
		require.Equal(t, expected, actual, queryText)
		require.InDelta(t, analysis.SelectionBytes, reservedBytes, 4<<20, queryText)
		require.Equal(t, mustBuildPassages(t, highlighter, text)[0], mustBuildPassages(t, highlighter, padded)[0], queryText)
	}
}

func TestHighlightsOfALongTextStayWithinTheirReservation(t *testing.T) {
	title := []byte(generateSerialNumbers(50_000))
	for _, queryText := range []string{"w12", "w*"} {
		var start, current runtime.MemStats
		runtime.GC()
		runtime.ReadMemStats(&start)
		callCount, reservedBytes := 0, int64(0)
		_, err := newTechnicalHighlighter(t, queryText).HighlightTitle(title, document.PlainText, Budget{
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
	highlighter, expected := newTechnicalHighlighter(t, "w*"), errors.New("no memory")
	_, err := highlighter.HighlightTitle([]byte(generateSerialNumbers(5000)), document.PlainText, Budget{ReserveMemory: func(int64) error { return expected }})
	require.ErrorIs(t, err, expected)
	a := highlighter.acquireAnalyzer(Budget{})
	require.NoError(t, a.checkSection(4<<20, 4<<20, 1), "8 MiB of one letter and a space")
	require.True(t, apierror.HasCode(a.checkSection(2<<20, 8<<20, 1<<20), apierror.TooLarge))
}

func TestMarkersOfOtherIdentifiersAreNoMatchesOfAWord(t *testing.T) {
	const tokenCount = 100_000
	var reservedBytes int64
	_, err := newTechnicalHighlighter(t, "ticket").HighlightTitle([]byte("ticket"+strings.Repeat(" 0x0", tokenCount)), document.PlainText, Budget{
		ReserveMemory: func(byteCount int64) error {
			reservedBytes = byteCount
			return nil
		},
	})
	require.NoError(t, err)
	require.Less(t, reservedBytes, int64(analysis.SelectionBytes+tokenCount*(bytesPerTextToken+bytesPerTextOccurrence)))
}

func newFoldingHighlighter(t *testing.T, text string) *Highlighter {
	scheme, err := analysis.ParseScheme([]byte(`{"analyzer":{"tokenizer":"words","filters":["fold_unicode","fold_accents","split_identifiers"]}}`))
	require.NoError(t, err)
	return NewHighlighter(parser.ParseQuery(scheme, text, false).Plan)
}

func TestHugeTokenIsReservedBeforeItsAnalysis(t *testing.T) {
	highlighter, expected := newFoldingHighlighter(t, "ticket"), errors.New("no memory")
	for _, start := range []string{"ticket ", "ticket" + generateSerialNumbers(40_000) + " "} {
		title := []byte(start + strings.Repeat("\ufdfa", 500_000))
		largeReservationCount, lastReservedBytes := 0, int64(0)
		highlights, err := highlighter.HighlightTitle(title, document.PlainText, Budget{ReserveMemory: func(byteCount int64) error {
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
			_, err = highlighter.HighlightTitle(title, document.PlainText, Budget{ReserveMemory: func(byteCount int64) error {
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
		snippet, highlights, err := newFoldingHighlighter(t, word).BuildSnippet(MatchedBody{ChunkEnd: uint32(len(body))}, readBody, Budget{ReserveMemory: func(int64) error {
			hasReserved = true
			return nil
		}})
		require.NoError(t, err)
		require.Len(t, highlights, 1)
		require.Equal(t, word, snippet[highlights[0][0]:highlights[0][1]])
		require.Equal(t, expectsReservation, hasReserved, word)
	}
}
