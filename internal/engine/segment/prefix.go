package segment

import (
	"bytes"
	"iter"
)

// FindTerm returns the location of term, or NoTerm.
func (s *Segment) FindTerm(term []byte) Term {
	return s.dictionary.findTerm(term, s.dictionary.searchPrefixes(term))
}

// FindTermsWithPrefix yields, in order, the terms that start with prefix. Each is valid until the next.
func (s *Segment) FindTermsWithPrefix(prefix []byte) iter.Seq2[[]byte, Term] {
	return func(yield func([]byte, Term) bool) {
		d := &s.dictionary
		if d.blockCount == 0 {
			return
		}
		for terms := d.iterateFrom(prefix); terms.advance(); {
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
