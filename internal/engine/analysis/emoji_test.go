package analysis

import (
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestAnalyzerAttachesEmojiLikeAnalyze(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 0))
	pieces := strings.Split("\u26a0\ufe0f|\u2764\ufe0f|\u2122\ufe0f|#\ufe0f\u20e3|\ufe0f|the|goGo|disks|東京| | |\n\n|<b>|&amp;", "|")
	for _, names := range []string{"words identifier_parts fold_unicode keep_unstemmed stem_english", "words lowercase stop_english", "words split_identifiers cjk_bigrams"} {
		for _, stripsHTML := range []bool{false, true} {
			scheme := buildScheme(names)
			scheme.Analyzer.StripHTML = stripsHTML
			analyzer, field := NewAnalyzer(scheme), new(Field)
			for range 1000 {
				var text []byte
				for range random.IntN(16) {
					text = append(text, pieces[random.IntN(len(pieces))]...)
				}
				analyzer.AnalyzeField(text, field)
				require.Equal(t, scheme.Analyze(text), analyzer.GetTokens(field), "%+q", text)
			}
		}
	}
	require.Greater(t, buildScheme("words").GetAnalysisVersion(), uint16(1), "under version 1, an emoji has a position")
}
