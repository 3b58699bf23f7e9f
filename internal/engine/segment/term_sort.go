package segment

import (
	"bytes"
	"cmp"
	"slices"

	"github.com/genswitch/genswitch/internal/engine/analysis"
)

// minRadixSortLength is the number of terms from which a radix sort repays its histograms.
const minRadixSortLength = 64

type sortKey struct {
	prefix uint64
	term   analysis.TermID
	length uint8 // of the term in bytes
}

// termSorter holds the buffers of sortTerms.
type termSorter struct {
	keys, scratch []sortKey
}

// sortTerms returns terms in bytewise order. The result is valid until the next call.
func (s *termSorter) sortTerms(terms []analysis.TermID, keysByTerm []sortKey, analyzer *analysis.Analyzer) []sortKey {
	s.keys = resize(s.keys, len(terms))
	for i, term := range terms {
		s.keys[i] = keysByTerm[term]
	}
	compareKeys := func(left, right sortKey) int {
		if left.prefix != right.prefix {
			return cmp.Compare(left.prefix, right.prefix)
		}
		return bytes.Compare(analyzer.GetTerm(left.term), analyzer.GetTerm(right.term))
	}
	if len(terms) < minRadixSortLength {
		slices.SortFunc(s.keys, compareKeys)
		return s.keys
	}
	s.sortByPrefix()
	keys := s.keys
	for start, end := 0, 1; start < len(keys); start, end = end, end+1 {
		for end < len(keys) && keys[end].prefix == keys[start].prefix {
			end++
		}
		if end-start > 1 {
			slices.SortFunc(keys[start:end], compareKeys)
		}
	}
	return keys
}

// sortByPrefix sorts s.keys by a least-significant-digit radix sort.
func (s *termSorter) sortByPrefix() {
	source, target := s.keys, resize(s.scratch, len(s.keys))
	for shift := uint(0); shift < 64; shift += 8 {
		var offsets [256]uint32
		for _, key := range source {
			offsets[byte(key.prefix>>shift)]++
		}
		var sum uint32
		for digit, count := range &offsets {
			offsets[digit], sum = sum, sum+count
		}
		for _, key := range source {
			digit := byte(key.prefix >> shift)
			target[offsets[digit]] = key
			offsets[digit]++
		}
		source, target = target, source
	}
	s.keys, s.scratch = source, target
}
