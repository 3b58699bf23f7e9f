package segment

import (
	"bytes"
	"encoding/base64"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/genswitch/genswitch/internal/base/document"
	"github.com/genswitch/genswitch/internal/engine/analysis"
)

// generateAttachment returns about byteCount bytes of Base64, between words that have respellings.
func generateAttachment(seed byte, byteCount int) (text []byte) {
	random, line := rand.NewChaCha8([32]byte{seed}), make([]byte, 57)
	for len(text) < byteCount {
		_, _ = random.Read(line)
		text = append(base64.StdEncoding.AppendEncode(text, line), " Wi-Fi wifi 🔥🔥 INC0042 <p>\n"...)
	}
	return text
}

// addWhole is Builder.Add without sections.
func addWhole(b *Builder, added Document) {
	b.analyzer.AnalyzeContent(added.Title, analysis.GetTitleType(added.ContentType), &b.title)
	b.analyzer.AnalyzeContent(added.Body, added.ContentType, &b.body)
	b.addFields(&added)
}

func TestSegmentFromRunsEqualsThatFromOneVocabulary(t *testing.T) {
	scheme, err := analysis.ParseScheme([]byte(analysis.Presets[2].SchemeJSON))
	require.NoError(t, err)
	small := Document{ID: "small", Title: []byte("Wi-Fi"), Body: []byte("INC42 wifi")}
	documents := []Document{
		small, {ID: "body", Title: small.Title, Body: generateAttachment(1, 500_000), ContentType: document.HTML},
		small, {ID: "title", Title: generateAttachment(2, 300_000), Body: small.Body}, small,
	}
	for seed := range byte(30) {
		documents = append(documents, Document{ID: "medium", Body: generateAttachment(seed, 70_000)})
	}
	whole, sectioned := NewBuilder(scheme), NewBuilder(scheme)
	for _, added := range documents {
		addWhole(whole, added)
		sectioned.Add(added)
		require.Less(t, sectioned.analyzer.GetTermCount(), fullTermCount+fullTermCount/10)
	}
	require.Greater(t, whole.analyzer.GetTermCount(), fullTermCount+fullTermCount/10)
	require.True(t, bytes.Equal(whole.Finish().data, sectioned.Finish().data), "the segments differ")
	require.Equal(t, buildSegment(whole, documents[:1]).data, buildSegment(sectioned, documents[:1]).data)
}
