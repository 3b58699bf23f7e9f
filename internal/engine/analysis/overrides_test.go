package analysis

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func parseWithOverrides(overrides string) (*Scheme, error) {
	return ParseScheme([]byte(`{"analyzer":{"tokenizer":"simple"},"chunker":{"type":"paragraph"},"overrides":[` + overrides + `]}`))
}

func TestOverrideReplacesOnlyItsSections(t *testing.T) {
	const german, boosted = `{"orgs":["z","de","z"],"analyzer":{"tokenizer":"words","filters":["stem_german"]}}`, `{"orgs":["b"],"scorer":{"type":"bm25","title_boost":3}}`
	scheme, err := parseWithOverrides(german + "," + boosted)
	require.NoError(t, err)
	require.Same(t, scheme, scheme.ResolveOrg("other"))
	require.Equal(t, &Scheme{Analyzer: AnalyzerConfig{Tokenizer: "words", Filters: []string{"stem_german"}}, Chunker: scheme.Chunker, Scorer: scheme.Scorer}, scheme.ResolveOrg("de"))
	require.EqualValues(t, 3, scheme.ResolveOrg("b").Scorer.TitleBoost)
	require.Equal(t, scheme.EncodeAnalysis(), scheme.ResolveOrg("b").EncodeAnalysis())
	require.NotEqual(t, scheme.EncodeAnalysis(), scheme.ResolveOrg("z").EncodeAnalysis())

	reordered, err := parseWithOverrides(boosted + "," + german)
	require.NoError(t, err)
	decoded, err := ParseScheme(reordered.EncodeJSON())
	require.NoError(t, err)
	require.Equal(t, scheme, decoded)
}

func TestInvalidOverrideIsNamed(t *testing.T) {
	const valid = `{"orgs":["a"],"scorer":{"type":"tfidf"}}`
	for overrides, expected := range map[string]string{
		`{"orgs":["a"]}`:                          "scheme.overrides[0] requires orgs, and an analyzer",
		`{"scorer":{"type":"tfidf"}}`:             "scheme.overrides[0] requires orgs",
		`{"orgs":[""],"scorer":{"type":"tfidf"}}`: "scheme.overrides[0].orgs has a name of 0 bytes",
		`{"orgs":["a"],"overrides":[]}`:           "scheme.overrides.0.overrides is an unknown field",
		valid + "," + valid:                       `scheme.overrides[1].orgs has "a", which scheme.overrides[0] has too`,
		valid + `,{"orgs":["b"],"analyzer":{}}`:   "scheme.overrides[1].analyzer.tokenizer is",
		strings.Repeat(valid+",", 32) + valid:     "scheme.overrides has 33 entries",
	} {
		_, err := parseWithOverrides(overrides)
		require.ErrorContains(t, err, expected)
	}
}
