package highlight

import (
	"bytes"
	"context"
	"encoding/binary"
	"sync"
	"unicode/utf8"

	"github.com/genswitch/genswitch/internal/engine/analysis"
	"github.com/genswitch/genswitch/internal/engine/occurrence"
	"github.com/genswitch/genswitch/internal/engine/workmeter"
)

const (
	// maxCachedTerms bounds the stem cache of one textAnalyzer.
	maxCachedTerms = 1 << 15
	// maxPooledTokenCount bounds the buffers of an unused textAnalyzer.
	maxPooledTokenCount = 1 << 17
	// maxPrefixCount is the number of terms above which searching for each costs more than it saves.
	maxPrefixCount = 12
)

// textAnalyzer analyzes queries and the surroundings of matches.
type textAnalyzer struct {
	workmeter.Meter
	reserveMemory func(byteCount int64) error
	// tokenBytes and pipelineBytes are the two parts of what has been reserved.
	tokenBytes, pipelineBytes int64
	pool                      *sync.Pool
	analyzer                  *analysis.Analyzer
	field                     analysis.Field
	// highlighter is the present user, whose terms selector selects.
	highlighter   *Highlighter
	selector      analysis.TermSelector
	tokens        []textToken
	matches       []textMatch
	finder        occurrence.Finder
	positions     []uint32
	prefixIndexes []int
	// folded and selected have the length of the text that is being analyzed.
	folded, selected []byte
}

// analyzerPools maps the hash of an analyzer's and a chunker's configuration to a *sync.Pool of *textAnalyzer.
var analyzerPools sync.Map

// getAnalyzerPool returns the same pool for all schemes with the analyzer and the chunker of h.
func (h *Highlighter) getAnalyzerPool() *sync.Pool {
	key := h.HashAnalyzer()
	found, exists := analyzerPools.Load(key)
	if !exists {
		pool := new(sync.Pool)
		scheme := &analysis.Scheme{Analyzer: h.Scheme.Analyzer, Chunker: h.Scheme.Chunker}
		pool.New = func() any {
			a := &textAnalyzer{pool: pool, analyzer: analysis.NewAnalyzer(scheme)}
			a.selector = analysis.TermSelector{IsSelected: a.isSelected, CheckSection: a.checkSection, ReservePipeline: a.reservePipeline}
			return a
		}
		found, _ = analyzerPools.LoadOrStore(key, pool)
	}
	return found.(*sync.Pool)
}

func (h *Highlighter) acquireAnalyzer(budget Budget) *textAnalyzer {
	h.prepareOnce.Do(func() {
		h.analyzerPool, h.sourcePrefixes, h.prefixesByTerm = h.getAnalyzerPool(), h.buildSourcePrefixes(), h.indexPrefixes()
	})
	a := h.analyzerPool.Get().(*textAnalyzer)
	a.Meter, a.reserveMemory = workmeter.Meter{Checkpoint: budget.Checkpoint, Context: context.Background()}, budget.ReserveMemory
	a.highlighter = h
	return a
}

func (a *textAnalyzer) release() {
	a.highlighter, a.Checkpoint, a.reserveMemory, a.tokenBytes, a.pipelineBytes = nil, nil, nil, 0, 0
	if a.analyzer.GetTermCount() <= maxCachedTerms && max(cap(a.field.Terms), cap(a.field.Variants), cap(a.folded)) <= maxPooledTokenCount {
		a.pool.Put(a)
	}
}

// buildSourcePrefixes returns results of foldCase, one of which every ASCII word with a scored term or a completion
// contains. It returns nil if every word has to be analyzed.
func (h *Highlighter) buildSourcePrefixes() [][]byte {
	if h.ScoredCount+2*h.ScoredPrefixCount > maxPrefixCount || h.Highlights.MaxOffset > 0 {
		return nil
	}
	terms := make([][]byte, 0, h.ScoredCount+2*h.ScoredPrefixCount)
	for _, term := range h.Terms[:h.ScoredCount] {
		terms = append(terms, term.Text)
	}
	for _, prefix := range h.Prefixes[:h.ScoredPrefixCount] {
		if terms = append(terms, []byte(prefix.Text)); prefix.Stem != "" && prefix.Stem != prefix.Text {
			terms = append(terms, []byte(prefix.Stem))
		}
	}
	for i, term := range terms {
		prefix, isKnown := h.Scheme.GetSourcePrefix(term)
		if !isKnown {
			return nil
		}
		terms[i], _ = foldCase(nil, prefix)
	}
	for _, joiner := range h.Scheme.GetASCIIJoiners() {
		joiner, _ = foldCase(nil, joiner)
		terms = append(terms, joiner)
	}
	return terms
}

// Each has the same value in all its bytes.
const (
	spaceBytes    = 0x2020202020202020
	nonASCIIBytes = 0x8080808080808080
)

// foldCase returns, in buffer, text with the bit set in each byte that distinguishes the cases of ASCII letters.
func foldCase(buffer, text []byte) (folded []byte, isASCII bool) {
	folded = append(append(buffer[:0], text...), make([]byte, 7)...)
	var combinedBits uint64
	for rest := folded; len(rest) >= 8; rest = rest[8:] {
		word := binary.LittleEndian.Uint64(rest)
		binary.LittleEndian.PutUint64(rest, word|spaceBytes)
		combinedBits |= word
	}
	return folded[:len(text)], combinedBits&nonASCIIBytes == 0
}

// selectWords returns a copy of text in which the ASCII words without any of prefixes are spaces. It ends with the last other word.
func (a *textAnalyzer) selectWords(text []byte, prefixes [][]byte) []byte {
	folded, isASCII := foldCase(a.folded, text)
	a.folded, a.selected = folded, a.selected[:0]
	for len(a.selected) < len(text) {
		a.selected = binary.LittleEndian.AppendUint64(a.selected, spaceBytes)
	}
	selected, selectedEnd := a.selected, 0
	selectWord := func(offset int) (end int) {
		start := offset
		for start > 0 && !isWhitespace(text[start-1]) {
			start--
		}
		for end = offset + 1; end < len(text) && !isWhitespace(text[end]); {
			end++
		}
		// A line break before another word outside ASCII can be inside a word.
		if rest := bytes.TrimLeft(text[end:], " \t\r\n"); len(rest) > 0 && rest[0] >= utf8.RuneSelf {
			copy(selected[end:], text[end:len(text)-len(rest)])
		}
		copy(selected[start:end], text[start:end])
		selectedEnd = max(selectedEnd, end)
		return end
	}
	for i := 0; !isASCII && i < len(text); i++ {
		if text[i] >= utf8.RuneSelf {
			i = selectWord(i)
		}
	}
	for _, prefix := range prefixes {
		for offset := 0; ; {
			index := bytes.Index(folded[offset:], prefix)
			if index < 0 {
				break
			}
			offset = selectWord(offset + index)
		}
	}
	return selected[:selectedEnd]
}
