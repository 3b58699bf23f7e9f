package segment

import (
	"bytes"
	"slices"

	"github.com/genswitch/genswitch/internal/engine/analysis"
)

const (
	// minRadixSortLength is the number of keys from which a radix sort repays its histograms.
	minRadixSortLength = 96
	sortKeyBytes       = 4
)

// sortKey holds sortKeyBytes of a term, padded with zeros, above its TermID.
type sortKey uint64

// termSorter holds the buffers of sortTerms.
type termSorter struct {
	keys, scratch []sortKey
	// loadedBits keeps the compiler from removing the loads of loadTexts.
	loadedBits byte
}

// sortTerms puts terms in bytewise order.
func (s *termSorter) sortTerms(terms []analysis.TermID, analyzer *analysis.Analyzer) {
	s.keys, s.scratch = resize(s.keys[:0], len(terms)), resize(s.scratch[:0], len(terms))
	for i, term := range terms {
		s.keys[i] = sortKey(term)
	}
	s.sortFrom(s.keys, 0, analyzer)
	for i, key := range s.keys {
		terms[i] = analysis.TermID(key)
	}
}

// sortFrom sorts keys whose terms, padded with zeros, are equal before offset.
func (s *termSorter) sortFrom(keys []sortKey, offset int, analyzer *analysis.Analyzer) {
	if offset >= analysis.MaxTermBytes {
		slices.SortFunc(keys, func(left, right sortKey) int {
			return bytes.Compare(analyzer.GetTerm(analysis.TermID(left)), analyzer.GetTerm(analysis.TermID(right)))
		})
		return
	}
	for i, key := range keys {
		term := analysis.TermID(key)
		keys[i] = sortKey(analyzer.GetTermDigit(term, offset))<<32 | sortKey(term)
	}
	if len(keys) < minRadixSortLength {
		slices.Sort(keys)
	} else {
		sortByRadix(keys, s.scratch[:len(keys)])
	}
	for start, end := 0, 1; end < len(keys); start, end = end, end+1 {
		for end < len(keys) && keys[end]>>32 == keys[start]>>32 {
			end++
		}
		if end-start > 1 {
			s.sortFrom(keys[start:end], offset+sortKeyBytes, analyzer)
		}
	}
}

// sortByRadix sorts keys by their term bytes, least significant first.
func sortByRadix(keys, scratch []sortKey) {
	var histograms [sortKeyBytes][256]uint32
	for _, key := range keys {
		histograms[0][byte(key>>32)]++
		histograms[1][byte(key>>40)]++
		histograms[2][byte(key>>48)]++
		histograms[3][byte(key>>56)]++
	}
	for pass := range histograms {
		offsets, shift, sum := &histograms[pass], uint(32+8*pass)&63, uint32(0)
		for digit, count := range offsets {
			offsets[digit], sum = sum, sum+count
		}
		for _, key := range keys {
			offset := &offsets[byte(key>>shift)]
			scratch[*offset] = key
			*offset++
		}
		keys, scratch = scratch, keys
	}
}

// loadTexts brings texts into the CPU cache.
func (s *termSorter) loadTexts(texts [][]byte) {
	for _, text := range texts {
		s.loadedBits |= text[0]
	}
}
