package search

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/genswitch/genswitch/internal/engine/analysis"
	"github.com/genswitch/genswitch/internal/engine/parser"
	"github.com/genswitch/genswitch/internal/engine/queryplan"
	"github.com/genswitch/genswitch/internal/testing/reference"
)

// At some boosts, the overlay alone scores below the other document, and its sum with a term that is no match above.
func TestLongQueryFindsADocumentThatMatchesOnlyByAField(t *testing.T) {
	scheme, bestIDs := getPreset(t, "english"), map[string]bool{}
	view := buildIndex(scheme, reference.Document{ID: "field", Body: "paper and other words"}, reference.Document{ID: "body", Body: "printer printer"}).GetView()
	for boost := 0.01; boost < 2; boost += 0.01 {
		scheme.Fields = []analysis.AttributeField{{Name: "tags", Boost: boost}}
		query := parser.ParseQuery(scheme, "title:paper OR printer OR refund OR one OR two OR three OR four", false)
		lookup := view.NewLookup(query.Plan)
		statistics, err := lookup.CollectStatistics()
		require.NoError(t, err)
		index := slices.IndexFunc(query.OverlaySequences, func(s queryplan.OverlaySequence) bool { return string(query.Terms[s.Tokens[0].Term].Text) == "refund" })
		require.NoError(t, lookup.SetOverlay([]OverlayMatch{{SequenceIndex: index, Ordinals: []Ordinal{0}}}, &statistics))
		all, err := lookup.Search(t.Context(), Options{Statistics: statistics, Limit: 3})
		require.NoError(t, err)
		first, err := lookup.Search(t.Context(), Options{Statistics: statistics, Limit: 1})
		require.NoError(t, err)
		require.Equal(t, all[:1], first, "boost=%g", boost)
		bestIDs[first[0].ID] = true
	}
	require.Len(t, bestIDs, 2)
}
