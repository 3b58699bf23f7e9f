package analysis

import (
	"bytes"
	"slices"

	"github.com/genswitch/genswitch/internal/base/document"
)

// Chunk is a non-empty range of token indexes (not positions). EndToken is exclusive.
type Chunk struct {
	StartToken int `json:"start_token"`
	EndToken   int `json:"end_token"`
}

// SplitChunks cuts tokens, the result of Analyze(text), into chunks.
func (s *Scheme) SplitChunks(text []byte, tokens []Token) []Chunk {
	if chain := s.Analyzer.getTextFilters(); s.Chunker.Type == ChunkerParagraph && (s.Analyzer.StripHTML || chain != nil) {
		if visible := s.NewVisibleText(); s.Analyzer.StripHTML {
			visible.Extract(text, document.Undeclared)
			text = visible.Text
		}
		for _, filter := range chain {
			if filtered := new(VisibleText); filtered.applyFilter(filter, text) {
				text = filtered.Text
			}
		}
		tokens = s.analyzeFiltered(text, nil)
	}
	starts := make([]uint32, len(tokens))
	for i, token := range tokens {
		starts[i] = uint32(token.Start)
	}
	return s.Chunker.appendChunks([]Chunk{}, text, starts)
}

// appendChunks appends the chunks of text, whose tokens begin at the byte offsets in starts.
func (c ChunkerConfig) appendChunks(chunks []Chunk, text []byte, starts []uint32) []Chunk {
	switch {
	case len(starts) == 0:
		return chunks
	case c.Type == ChunkerParagraph:
		return appendParagraphs(chunks, text, starts)
	case c.Type == ChunkerWindow:
		start := 0
		for ; start+c.Size < len(starts); start += c.Size - c.Overlap {
			chunks = append(chunks, Chunk{start, start + c.Size})
		}
		return append(chunks, Chunk{start, len(starts)})
	default:
		return append(chunks, Chunk{0, len(starts)})
	}
}

// appendParagraphs ends a chunk at each line that holds only whitespace, which includes the CR of a CRLF.
func appendParagraphs(chunks []Chunk, text []byte, starts []uint32) []Chunk {
	firstToken, offset := 0, uint32(0)
	for line := range bytes.Lines(text) {
		if len(bytes.TrimSpace(line)) == 0 && starts[firstToken] < offset {
			tokenCount, _ := slices.BinarySearch(starts[firstToken:], offset)
			if firstToken+tokenCount == len(starts) {
				break
			}
			chunks = append(chunks, Chunk{firstToken, firstToken + tokenCount})
			firstToken += tokenCount
		}
		offset += uint32(len(line))
	}
	return append(chunks, Chunk{firstToken, len(starts)})
}
