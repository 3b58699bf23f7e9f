package highlight

import (
	"bytes"
	"cmp"
	"slices"
	"sort"
	"unicode"

	"github.com/genswitch/genswitch/internal/base/document"
	"github.com/genswitch/genswitch/internal/base/pb"
	"github.com/genswitch/genswitch/internal/engine/analysis"
	"github.com/genswitch/genswitch/internal/engine/queryplan"
)

// workPerChunkToken is the cost of scoring one token, in the units of a workmeter.Meter.
const workPerChunkToken = 8

// PassageBuilder selects the best chunks of bodies. It is not safe for concurrent use.
type PassageBuilder struct {
	highlighter *Highlighter
	weights     queryplan.ChunkWeights
	// prefixScores has an element for each scored prefix.
	prefixScores []float64
	chunkTokens  []textToken
	// completed has the indexes of the prefixes that the current chunk completes. The other prefixScores are 0.
	completed []int
}

// NewPassageBuilder takes the weights of the search.
func (h *Highlighter) NewPassageBuilder(weights queryplan.ChunkWeights) *PassageBuilder {
	return &PassageBuilder{highlighter: h, weights: weights, prefixScores: make([]float64, h.ScoredPrefixCount)}
}

// BuildPassages returns up to count chunks of body that have a term of the query, by descending score, or else its first
// chunk. It passes the size of each text to reserveBytes before it copies it.
func (b *PassageBuilder) BuildPassages(
	body []byte, contentType document.ContentType, count int, budget Budget, reserveBytes func(int) error,
) ([]*pb.Passage, error) {
	a := b.highlighter.acquireAnalyzer(budget)
	defer a.release()
	visible := b.highlighter.Scheme.NewVisibleText()
	hasMarkup := b.highlighter.Scheme.HasMarkup(contentType)
	if hasMarkup {
		visible.Extract(body, contentType)
		body = visible.Text
	}
	a.collectTokens(b.highlighter, body, document.PlainText)
	var passages []*pb.Passage
	for _, chunk := range b.selectChunks(a, count) {
		start, end := findChunkBytes(body, &a.field, chunk.Chunk)
		if err := reserveBytes(int(end - start)); err != nil {
			return nil, err
		}
		passage := &pb.Passage{Text: string(body[start:end]), Start: start, End: end, Score: chunk.score}
		if passages = append(passages, passage); hasMarkup {
			passage.Start, passage.End = visible.FindSourceRange(start, end)
		}
	}
	return passages, a.CheckpointError
}

type scoredChunk struct {
	analysis.Chunk
	score float64
}

// selectChunks returns the chunks of BuildPassages for the text that a has analyzed.
func (b *PassageBuilder) selectChunks(a *textAnalyzer, count int) (best []scoredChunk) {
	slices.SortFunc(a.tokens, func(left, right textToken) int { return cmp.Compare(left.position, right.position) })
	findToken := func(position uint32) int {
		return sort.Search(len(a.tokens), func(i int) bool { return a.tokens[i].position >= position })
	}
	for _, chunk := range a.field.Chunks {
		tokens := a.tokens[findToken(a.field.Positions[chunk.StartToken]):findToken(a.field.Positions[chunk.EndToken-1]+1)]
		if a.AddWork(workPerChunkToken*len(tokens)) != nil {
			return nil
		}
		score := b.scoreChunk(a, tokens, uint32(chunk.EndToken-chunk.StartToken))
		if rank := sort.Search(len(best), func(i int) bool { return best[i].score < score }); score > 0 && rank < count {
			best = slices.Insert(best[:min(len(best), count-1)], rank, scoredChunk{chunk, score})
		}
	}
	if len(best) == 0 && len(a.field.Chunks) > 0 {
		return []scoredChunk{{Chunk: a.field.Chunks[0]}}
	}
	return best
}

// scoreChunk returns the sum of the weights of the terms in tokens, and of the best completion of each prefix.
func (b *PassageBuilder) scoreChunk(a *textAnalyzer, tokens []textToken, length uint32) (score float64) {
	h := b.highlighter
	b.chunkTokens = append(b.chunkTokens[:0], tokens...)
	slices.SortFunc(b.chunkTokens, func(left, right textToken) int {
		return cmp.Or(cmp.Compare(left.term, right.term), cmp.Compare(left.id, right.id))
	})
	b.completed = b.completed[:0]
	frequency := uint32(0)
	for i, token := range b.chunkTokens {
		if frequency++; i+1 < len(b.chunkTokens) && b.chunkTokens[i+1].id == token.id {
			continue
		}
		if token.term != queryplan.NoTerm && int(token.term) < h.ScoredCount {
			score += b.weights.Terms[token.term](frequency, length)
		}
		for _, j := range a.findPrefixes(h, a.analyzer.GetTerm(token.id)) {
			b.completed = append(b.completed, j)
			b.prefixScores[j] = max(b.prefixScores[j], h.PrefixWeights[j]*b.weights.Prefix(frequency, length))
		}
		frequency = 0
	}
	slices.Sort(b.completed)
	for _, j := range b.completed {
		score, b.prefixScores[j] = score+b.prefixScores[j], 0
	}
	return score
}

// findChunkBytes returns the range of text that has the tokens of chunk, and the punctuation that belongs to them.
func findChunkBytes(text []byte, field *analysis.Field, chunk analysis.Chunk) (start, end uint32) {
	start, end = field.Starts[chunk.StartToken], field.Ends[chunk.EndToken-1]
	before, after := text[:start], text[end:]
	if chunk.StartToken > 0 {
		before = before[min(field.Ends[chunk.StartToken-1], start):]
		before = before[findChunkBreak(before):]
	}
	if chunk.EndToken < len(field.Starts) {
		after = text[end:max(field.Starts[chunk.EndToken], end)]
		after = after[:findChunkBreak(after)]
	}
	return start - uint32(len(bytes.TrimLeftFunc(before, unicode.IsSpace))), end + uint32(len(bytes.TrimRightFunc(after, unicode.IsSpace)))
}

// findChunkBreak returns the offset at which the text between two tokens is divided between them.
func findChunkBreak(separator []byte) int {
	if index := bytes.LastIndexByte(separator, '\n'); index >= 0 {
		return index
	} else if index := bytes.LastIndexFunc(separator, unicode.IsSpace); index >= 0 {
		return index
	}
	return len(separator)
}
