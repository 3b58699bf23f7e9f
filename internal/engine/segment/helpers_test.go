package segment

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/genswitch/genswitch/internal/engine/analysis"
)

var testSchemes = map[string]string{
	"document": analysis.InitialSchemeJSON,
	"window": `{"analyzer":{"tokenizer":"simple","filters":["stop_english"]},` +
		`"chunker":{"type":"window","size":9,"overlap":5},"scorer":{"type":"bm25"}}`,
	"paragraph": `{"analyzer":{"tokenizer":"whitespace","filters":[]},"chunker":{"type":"paragraph"},"scorer":{"type":"bm25"}}`,
	"shallow window": `{"analyzer":{"tokenizer":"simple","filters":["stop_english"]},` +
		`"chunker":{"type":"window","size":10,"overlap":5},"scorer":{"type":"bm25"}}`,
	"gapless window": `{"analyzer":{"tokenizer":"simple","filters":[]},` +
		`"chunker":{"type":"window","size":9,"overlap":5},"scorer":{"type":"bm25"}}`,
}

func mustParseScheme(t testing.TB, name string) *analysis.Scheme {
	t.Helper()
	scheme, err := analysis.ParseScheme([]byte(testSchemes[name]))
	require.NoError(t, err)
	return scheme
}

// generateText has stop words, terms that share long prefixes, zero bytes and terms of 255 bytes.
func generateText(random *rand.Rand, maxWordCount int) []byte {
	prefixes := []string{"", "", "", "", "", "", "a\x00", "sharedpr", "sharedprefixofsixteen", strings.Repeat("x", 253)}
	var text []byte
	for range random.IntN(maxWordCount + 1) {
		text = append(text, prefixes[random.IntN(len(prefixes))]...)
		for range 1 + random.IntN(3) {
			text = append(text, "athe"[random.IntN(4)])
		}
		text = append(text, []string{" ", " ", " ", " ", "\x00 ", "\n\n"}[random.IntN(6)]...)
	}
	return text
}

func generateDocuments(seed uint64, count, maxWordCount int) []Document {
	random, documents := rand.New(rand.NewPCG(seed, 1)), make([]Document, count)
	for i := range documents {
		documents[i] = Document{
			ID: fmt.Sprintf("document-%d", i), KeyHash: random.Uint64(), TextTimestamp: random.Uint64(),
			Title: generateText(random, 3), Body: generateText(random, 1+random.IntN(maxWordCount)),
		}
	}
	return documents
}

func buildSegment(builder *Builder, documents []Document) *Segment {
	for _, document := range documents {
		builder.Add(document)
	}
	return builder.Finish()
}

func encodeFile(t testing.TB, entries ...Entry) []byte {
	t.Helper()
	var content bytes.Buffer
	require.NoError(t, WriteFile(&content, entries))
	return content.Bytes()
}

func writeTemporaryFile(t testing.TB, content []byte) string {
	t.Helper()
	path := filepath.Join(t.TempDir(), "segments")
	require.NoError(t, os.WriteFile(path, content, 0o600))
	return path
}

// decodeSegment runs every decoder over s.
func decodeSegment(s *Segment) error {
	return s.Read(func() error {
		for document := range s.GetDocumentCount() {
			s.GetID(document)
			s.GetKeyHash(document)
			s.GetCounts(document)
		}
		s.blocks.Require(s.dictionary.entries)
		var postings Postings
		var layout Layout
		for terms := (termIterator{dictionary: &s.dictionary}); terms.advance(); {
			findTerm(s, terms.getTerm())
			postings.Reset(s, terms.location)
			positions := postings.AppendRange(nil, 0, s.GetPositionCount())
			for i, document := range s.FindDocuments(nil, positions) {
				postings.HasPositionIn(s.GetStart(document), s.GetStart(document+1))
				layout.Reset(s, document)
				_, bodyPositions := layout.CutTitle(positions[i : i+1])
				layout.ComputeChunkFrequencies(bodyPositions)
			}
		}
		return nil
	})
}

func findTerm(s *Segment, term []byte) (location Term, found bool) {
	var finder TermFinder
	finder.AddTerm(s, term, &location)
	finder.FindAll()
	return location, location != NoTerm
}
