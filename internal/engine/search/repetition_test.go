package search

import (
	"errors"
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/genswitch/genswitch/internal/base/document"
	"github.com/genswitch/genswitch/internal/engine/highlight"
	"github.com/genswitch/genswitch/internal/engine/parser"
	"github.com/genswitch/genswitch/internal/testing/reference"
)

var errTooManyCheckpoints = errors.New("too many checkpoints")

// limitCheckpoints returns a checkpoint that fails after maxCount calls, which bounds work without a clock.
func limitCheckpoints(maxCount int) func() error {
	return func() error {
		if maxCount--; maxCount < 0 {
			return errTooManyCheckpoints
		}
		return nil
	}
}

func searchWithCheckpoint(t *testing.T, view *View, query *parser.Query, limit int, checkpoint func() error) ([]Hit, error) {
	lookup := view.NewLookup(query.Plan)
	statistics, err := lookup.CollectStatistics()
	require.NoError(t, err)
	lookup.Checkpoint = checkpoint
	return lookup.Search(t.Context(), Options{Statistics: statistics, Limit: limit})
}

func TestRepetitiveDocumentIsRanked(t *testing.T) {
	scheme, documents := getPreset(t, "simple"), []reference.Document{{ID: "large", Body: strings.Repeat("0,", 4_000_000)}}
	for i := range 25 {
		documents = append(documents, reference.Document{ID: fmt.Sprint(i), Body: "count," + strings.Repeat("0,", 100+i)})
	}
	view, query := buildIndex(scheme, documents...).GetView(), parser.ParseQuery(scheme, "0 OR null", false)
	require.Equal(t, "large", searchView(t, view, query, Options{Limit: 10})[0].ID)
}

func TestDeepOverlapPassesCheckpointsWithinADocument(t *testing.T) {
	scheme := mustParseScheme(t, `{"analyzer":{"tokenizer":"simple"},"chunker":{"type":"window","size":192,"overlap":186}}`)
	view := buildIndex(scheme, reference.Document{ID: "d", Body: strings.Repeat("0,", 1<<20)}).GetView()
	_, err := searchWithCheckpoint(t, view, parser.ParseQuery(scheme, "0 OR null", false), 1, limitCheckpoints(15))
	require.ErrorIs(t, err, errTooManyCheckpoints)
}

func TestWordWithPrefixTakesLinearWork(t *testing.T) {
	const idCount, ticketCount = 20_000, 200
	var export strings.Builder
	documents := make([]reference.Document, ticketCount)
	for i := range idCount {
		fmt.Fprintf(&export, "INC-%d,closed\n", 1_000_000+i)
		documents[i%ticketCount] = reference.Document{ID: fmt.Sprint(i), Body: fmt.Sprint("duplicates INC-", 1_000_000+i)}
	}
	scheme := getPreset(t, "simple")
	view := buildIndex(scheme, append(documents, reference.Document{ID: "export", Body: export.String()})...).GetView()
	for query, expectedCount := range map[string]int{"INC-1*": ticketCount + 1, "closed-1*": 0, "closed -INC-1*": 0} {
		hits, err := searchWithCheckpoint(t, view, parser.ParseQuery(scheme, query, false), 1000, limitCheckpoints(200))
		require.NoError(t, err, query)
		require.Len(t, hits, expectedCount, query)
	}
}

func TestHighlightingARepetitivePhraseIsBoundedAndInterruptible(t *testing.T) {
	const phraseLength = 4000
	query := parser.ParseQuery(getPreset(t, "simple"), `"`+strings.Repeat("0 ", phraseLength)+`"`, false)
	text := []byte(strings.Repeat("0,", phraseLength-1) + "1," + strings.Repeat("0,", 2*phraseLength))
	highlights, err := highlight.NewHighlighter(query.Plan).HighlightTitle(text, document.Undeclared, highlight.Budget{Checkpoint: limitCheckpoints(100)})
	require.NoError(t, err)
	require.Len(t, highlights, 2*phraseLength)
	_, err = highlight.NewHighlighter(query.Plan).HighlightTitle(text, document.Undeclared, highlight.Budget{Checkpoint: limitCheckpoints(0)})
	require.ErrorIs(t, err, errTooManyCheckpoints)

	hit, readBody := highlight.MatchedBody{ChunkStart: 2 * phraseLength, ChunkEnd: 2*phraseLength + 1}, func(int, int) ([]byte, int, error) { return text, 0, nil }
	snippet, highlights, err := highlight.NewHighlighter(query.Plan).BuildSnippet(hit, readBody, highlight.Budget{Checkpoint: limitCheckpoints(100)})
	require.NoError(t, err)
	require.Equal(t, strings.Index(snippet, "1,")+2, highlights[0][0])
	_, _, err = highlight.NewHighlighter(query.Plan).BuildSnippet(hit, readBody, highlight.Budget{Checkpoint: limitCheckpoints(0)})
	require.ErrorIs(t, err, errTooManyCheckpoints)
}
