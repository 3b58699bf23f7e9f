package analysis

import (
	"math"
	"slices"
)

// PartMarker is the first byte of a variant that tells where in its token another variant is. The parts of an identifier
// share one position, so without markers the phrase "get user" would match "getName myUser". No term starts with whitespace.
type PartMarker byte

const (
	// NonInitialMarker precedes a term that follows another part wherever the token has it.
	NonInitialMarker PartMarker = '\t'
	// NonFinalMarker precedes a term that another part follows wherever the token has it.
	NonFinalMarker PartMarker = '\n'
)

// HasPartMarkers reports whether a Field of s can have variants with a PartMarker.
func (s *Scheme) HasPartMarkers() bool {
	return slices.Contains(s.Analyzer.Filters, filterIdentifierParts)
}

// AppendTerm appends the variant that marks term.
func (m PartMarker) AppendTerm(buffer, term []byte) []byte {
	marked := append(append(buffer, byte(m)), term...)
	return marked[:len(buffer)+len(cutTerm(marked[len(buffer):]))]
}

func hasPartMarker(term string) bool {
	return term[0] == byte(NonInitialMarker) || term[0] == byte(NonFinalMarker)
}

// locatedTerm is the final term of a variant, and its range in the text.
type locatedTerm[Term comparable] struct {
	term Term
	textRange
}

// visitMarkers visits the markers that a token needs, each with its term. variants must include those with equal terms.
func visitMarkers[Term comparable](token Term, variants []locatedTerm[Term], visit func(PartMarker, Term)) {
	minEnd, maxStart := uint32(math.MaxUint32), uint32(0)
	for _, v := range variants {
		minEnd, maxStart = min(minEnd, v.end), max(maxStart, v.start)
	}
	if maxStart < minEnd {
		return
	}
	visited := append(make([]Term, 0, 2*maxPartCount), token)
	for i, v := range variants {
		if slices.Contains(visited, v.term) {
			continue
		}
		visited = append(visited, v.term)
		if !slices.ContainsFunc(variants[i:], func(other locatedTerm[Term]) bool { return other.start < minEnd && other.term == v.term }) {
			visit(NonInitialMarker, v.term)
		}
		if !slices.ContainsFunc(variants[i:], func(other locatedTerm[Term]) bool { return other.end > maxStart && other.term == v.term }) {
			visit(NonFinalMarker, v.term)
		}
	}
}
