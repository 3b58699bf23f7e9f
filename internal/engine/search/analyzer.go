package search

import (
	"bytes"
	"context"
	"encoding/binary"
	"strconv"
	"sync"
	"unicode/utf8"

	"github.com/zeebo/xxh3"

	"github.com/genswitch/genswitch/internal/engine/analysis"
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
	workMeter
	reserveMemory func(byteCount int64) error
	// tokenBytes and pipelineBytes are the two parts of what has been reserved.
	tokenBytes, pipelineBytes int64
	pool                      *sync.Pool
	analyzer                  *analysis.Analyzer
	field                     analysis.Field
	tokens                    []textToken
	matches                   []textMatch
	finder                    occurrenceFinder
	positions                 []uint32
	prefixIndexes             []int
	// folded and selected have the length of the text that is being analyzed.
	folded, selected []byte
}

// analyzerPools maps the hash of an analyzer's and a chunker's configuration to a *sync.Pool of *textAnalyzer.
var analyzerPools sync.Map

// getAnalyzerPool returns the same pool for all schemes with the analyzer and the chunker of q.
func (q *Query) getAnalyzerPool() *sync.Pool {
	config, chunker := &q.scheme.Analyzer, &q.scheme.Chunker
	names := append(appendVarints(make([]byte, 0, 256), chunker.Size, chunker.Overlap), chunker.Type...)
	names = append(strconv.AppendBool(names, config.StripHTML), config.Tokenizer...)
	for _, filter := range config.Filters {
		names = append(append(names, ' '), filter...)
	}
	key := xxh3.Hash128(names)
	found, exists := analyzerPools.Load(key)
	if !exists {
		pool := new(sync.Pool)
		scheme := &analysis.Scheme{Analyzer: *config, Chunker: *chunker}
		pool.New = func() any { return &textAnalyzer{pool: pool, analyzer: analysis.NewAnalyzer(scheme)} }
		found, _ = analyzerPools.LoadOrStore(key, pool)
	}
	return found.(*sync.Pool)
}

func (q *Query) acquireAnalyzer(budget TextBudget) *textAnalyzer {
	h := &q.highlighter
	h.prepareOnce.Do(func() {
		h.analyzerPool, h.sourcePrefixes, h.prefixesByTerm = q.getAnalyzerPool(), q.buildSourcePrefixes(), q.indexPrefixes()
	})
	a := h.analyzerPool.Get().(*textAnalyzer)
	a.workMeter, a.reserveMemory = workMeter{Checkpoint: budget.Checkpoint, ctx: context.Background()}, budget.ReserveMemory
	return a
}

func (a *textAnalyzer) release() {
	a.Checkpoint, a.reserveMemory, a.tokenBytes, a.pipelineBytes = nil, nil, 0, 0
	if a.analyzer.GetTermCount() <= maxCachedTerms && max(cap(a.field.Terms), cap(a.field.Variants), cap(a.folded)) <= maxPooledTokenCount {
		a.pool.Put(a)
	}
}

// buildSourcePrefixes returns results of foldCase, one of which every ASCII word with a scored term or a completion
// contains. It returns nil if every word has to be analyzed.
func (q *Query) buildSourcePrefixes() [][]byte {
	if q.scoredCount+2*q.scoredPrefixCount > maxPrefixCount || q.highlighter.maxOffset > 0 {
		return nil
	}
	terms := make([][]byte, 0, q.scoredCount+2*q.scoredPrefixCount)
	for _, term := range q.terms[:q.scoredCount] {
		terms = append(terms, term.text)
	}
	for _, prefix := range q.prefixes[:q.scoredPrefixCount] {
		if terms = append(terms, []byte(prefix.text)); prefix.stem != "" && prefix.stem != prefix.text {
			terms = append(terms, []byte(prefix.stem))
		}
	}
	for i, term := range terms {
		prefix, isKnown := q.scheme.GetSourcePrefix(term)
		if !isKnown {
			return nil
		}
		terms[i], _ = foldCase(nil, prefix)
	}
	return append(terms, q.scheme.GetASCIIJoiners()...)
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
