package segment

import (
	"bytes"
	"iter"
	"sort"
)

// FindTermsWithPrefix yields, in order, the terms that start with prefix. Each is valid until the next.
func (s *Segment) FindTermsWithPrefix(prefix []byte) iter.Seq2[[]byte, Term] {
	return func(yield func([]byte, Term) bool) {
		d := &s.dictionary
		if d.blockCount == 0 {
			return
		}
		sortPrefix := getSortPrefix(prefix)
		lowerCount := sort.Search(d.blockCount, func(block int) bool { return getUint64(d.prefixes, block) >= sortPrefix })
		terms := termIterator{dictionary: d, offset: int(getUint32(d.blockOffsets, d.findBlock(prefix, max(lowerCount-1, 0))))}
		for terms.advance() {
			if term := terms.getTerm(); bytes.HasPrefix(term, prefix) {
				if !yield(term, terms.location) {
					return
				}
			} else if bytes.Compare(term, prefix) > 0 {
				return
			}
		}
	}
}
