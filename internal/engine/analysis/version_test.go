package analysis

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestRepeatedBigramFilterHasNoEffect(t *testing.T) {
	const filterNames, text = "whitespace fold_unicode cjk_bigrams", "㍿ 東京都"
	repeated := buildScheme(filterNames + strings.Repeat(" cjk_bigrams", 8))
	require.Equal(t, buildScheme(filterNames).Analyze([]byte(text)), repeated.Analyze([]byte(text)))
	checkAnalyzer(t, NewAnalyzer(repeated), new(Field), []byte(text))
}

// Earlier programs wrote version 1 with strip_html, and otherwise 0.
func TestOnlyChangedAnalysesHaveANewVersion(t *testing.T) {
	for names, isChanged := range map[string]bool{
		"simple lowercase": false, "unicode split_identifiers lowercase fold_accents cjk_bigrams stem_english": false,
		"words": true, "simple fold_unicode": true, "unicode identifier_parts": true, "unicode cjk_bigrams cjk_bigrams": true,
	} {
		scheme := buildScheme(names)
		require.Equal(t, isChanged, scheme.GetAnalysisVersion() > 0, names)
		scheme.Analyzer.StripHTML = true
		require.Greater(t, scheme.GetAnalysisVersion(), uint16(1), names)
	}
}

// Earlier programs wrote up to 3 for strip_html, and up to 1 for identifier_parts.
func TestMarkupAndOrdinalsHaveANewVersion(t *testing.T) {
	scheme := buildScheme("unicode")
	scheme.Analyzer.StripHTML = true
	require.Greater(t, scheme.GetAnalysisVersion(), uint16(3))
	require.Greater(t, buildScheme("unicode identifier_parts").GetAnalysisVersion(), uint16(1))
}
