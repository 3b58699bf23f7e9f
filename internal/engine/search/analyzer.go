package search

import (
	"bytes"
	"context"
	"strconv"
	"sync"
	"unicode/utf8"

	"github.com/zeebo/xxh3"

	"github.com/genswitch/genswitch/internal/engine/analysis"
)

const (
	// maxCachedTerms bounds the stem cache of one textAnalyzer.
	maxCachedTerms = 1 << 15
	// maxPrefixCount is the number of terms above which searching for each costs more than it saves.
	maxPrefixCount = 12
)

// textAnalyzer analyzes queries and the surroundings of matches.
type textAnalyzer struct {
	workMeter
	pool      *sync.Pool
	analyzer  *analysis.Analyzer
	field     analysis.Field
	tokens    []textToken
	matches   []byteRange
	finder    occurrenceFinder
	positions []uint32
	// lowercased and selected have the length of the text that is being analyzed.
	lowercased, selected []byte
}

// analyzerPools maps the hash of an analysis.AnalyzerConfig to a *sync.Pool of *textAnalyzer.
var analyzerPools sync.Map

func getAnalyzerPool(config analysis.AnalyzerConfig) *sync.Pool {
	names := append(strconv.AppendBool(make([]byte, 0, 128), config.StripHTML), config.Tokenizer...)
	for _, filter := range config.Filters {
		names = append(append(names, ' '), filter...)
	}
	key := xxh3.Hash128(names)
	found, exists := analyzerPools.Load(key)
	if !exists {
		pool := new(sync.Pool)
		unchunked := &analysis.Scheme{Analyzer: config, Chunker: analysis.ChunkerConfig{Type: analysis.ChunkerDocument}}
		pool.New = func() any { return &textAnalyzer{pool: pool, analyzer: analysis.NewAnalyzer(unchunked)} }
		found, _ = analyzerPools.LoadOrStore(key, pool)
	}
	return found.(*sync.Pool)
}

func acquireAnalyzer(pool *sync.Pool, checkpoint func() error) *textAnalyzer {
	a := pool.Get().(*textAnalyzer)
	a.workMeter = workMeter{Checkpoint: checkpoint, ctx: context.Background()}
	return a
}

func (a *textAnalyzer) release() {
	a.Checkpoint = nil
	if a.analyzer.GetTermCount() <= maxCachedTerms {
		a.pool.Put(a)
	}
}

// buildSourcePrefixes returns lowercase strings, one of which every ASCII word with a scored term
// contains. It returns nil if every word has to be analyzed.
func (q *Query) buildSourcePrefixes() [][]byte {
	if q.scoredCount > maxPrefixCount || q.scoredPrefixCount > 0 || q.highlighter.maxOffset > 0 {
		return nil
	}
	prefixes := make([][]byte, q.scoredCount)
	for i := range prefixes {
		prefix, isKnown := q.scheme.GetSourcePrefix(q.terms[i].text)
		if !isKnown {
			return nil
		}
		prefixes[i] = bytes.ToLower(prefix)
	}
	return prefixes
}

// selectWords returns a copy of text in which the ASCII words without any of prefixes are spaces.
func (a *textAnalyzer) selectWords(text []byte, prefixes [][]byte) []byte {
	a.lowercased, a.selected = append(a.lowercased[:0], text...), append(a.selected[:0], text...)
	lowercased, selected := a.lowercased[:len(text)], a.selected[:len(text)]
	var combinedBits byte
	for i, character := range text {
		lowercased[i], selected[i] = lowercaseTable[character], ' '
		combinedBits |= character
	}
	selectWord := func(offset int) (end int) {
		start := offset
		for start > 0 && !isWhitespace(text[start-1]) {
			start--
		}
		for end = offset + 1; end < len(text) && !isWhitespace(text[end]); {
			end++
		}
		copy(selected[start:end], text[start:end])
		return end
	}
	for i := 0; combinedBits >= utf8.RuneSelf && i < len(text); i++ {
		if text[i] >= utf8.RuneSelf {
			i = selectWord(i)
		}
	}
	for _, prefix := range prefixes {
		for offset := 0; ; {
			index := bytes.Index(lowercased[offset:], prefix)
			if index < 0 {
				break
			}
			offset = selectWord(offset + index)
		}
	}
	return selected
}

var lowercaseTable = func() (table [256]byte) {
	for i := range table {
		if table[i] = byte(i); 'A' <= i && i <= 'Z' {
			table[i] += 'a' - 'A'
		}
	}
	return table
}()
