package cli

import (
	"reflect"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/genswitch/genswitch/internal/engine/analysis"
)

func TestSchemeFileOverridesSingleFieldsOfAPreset(t *testing.T) {
	for overrides, modify := range map[string]func(*analysis.Scheme){
		"analyzer:":                           func(*analysis.Scheme) {},
		"analyzer: {strip_html: true}":        func(s *analysis.Scheme) { s.Analyzer.StripHTML = true },
		"analyzer: {tokenizer: unicode}":      func(s *analysis.Scheme) { s.Analyzer.Tokenizer = "unicode" },
		"analyzer: {filters: [lowercase]}":    func(s *analysis.Scheme) { s.Analyzer.Filters = []string{"lowercase"} },
		"chunker: {size: 100}":                func(s *analysis.Scheme) { s.Chunker.Size = 100 },
		"chunker: {type: window, overlap: 0}": func(s *analysis.Scheme) { s.Chunker.Overlap = 0 },
		"chunker: {type: paragraph}":          func(s *analysis.Scheme) { s.Chunker = analysis.ChunkerConfig{Type: "paragraph"} },
		"scorer: {k1: 2}":                     func(s *analysis.Scheme) { s.Scorer.K1 = 2 },
		"scorer: {type: tfidf}": func(s *analysis.Scheme) {
			s.Scorer = analysis.ScorerConfig{Type: "tfidf", TitleBoost: 1, Boosts: s.Scorer.Boosts}
		},
	} {
		expected, err := loadScheme("technical", nil)
		if err != nil {
			t.Fatal(err)
		}
		modify(expected)
		if actual, err := loadScheme("-", strings.NewReader("preset: technical\n"+overrides)); !reflect.DeepEqual(actual, expected) {
			t.Errorf("%s: scheme=%+v, error=%v, expected %+v", overrides, actual, err, expected)
		}
	}
}

func TestNamesThatLookLikeDatesStayText(t *testing.T) {
	scheme, err := loadScheme("-", strings.NewReader("preset: simple\noverrides:\n- orgs: [2024-01-15, 2024-1-5 10:00:00]\n  scorer: {type: bm25, recency: {attribute: 2024-02-01}}"))
	require.NoError(t, err)
	require.Equal(t, []string{"2024-01-15", "2024-1-5 10:00:00"}, scheme.Overrides[0].Orgs)
	require.Equal(t, "2024-02-01", scheme.Overrides[0].Scheme.Scorer.Recency.Attribute)
}
