package analysis

import (
	"math"
	"slices"
)

// PartMarker is the first byte of a variant that tells where in its token another variant is. The parts of an identifier
// share one position, so without markers the phrase "get user" would match "getName myUser". No term starts with whitespace.
type PartMarker byte

const (
	// IdentifierMarker, with no term after it, marks a token of several parts.
	IdentifierMarker PartMarker = '\t' + iota
	// InitialMarker precedes each term at the start of such a token, and FinalMarker each at its end.
	InitialMarker
	FinalMarker
	// RepetitionMarker precedes a part that the token has more than once. The pairs of getUserByUserId would
	// otherwise also spell getUserId.
	RepetitionMarker
	// OverlapMarker precedes the two pairs that share one occurrence of such a part.
	OverlapMarker
)

// HasPartMarkers reports whether a Field of s can have variants with a PartMarker.
func (s *Scheme) HasPartMarkers() bool {
	return slices.Contains(s.Analyzer.Filters, filterIdentifierParts)
}

// AppendTerm appends the variant that marks term.
func (m PartMarker) AppendTerm(buffer, term []byte) []byte { return m.AppendTerms(buffer, term, nil) }

// AppendTerms is AppendTerm with nextTerm, which only OverlapMarker has.
func (m PartMarker) AppendTerms(buffer, term, nextTerm []byte) []byte {
	if m == IdentifierMarker {
		term = nil
	}
	marked := append(append(buffer, byte(m)), term...)
	if m == OverlapMarker {
		marked = append(append(marked, ' '), nextTerm...)
	}
	return marked[:len(buffer)+len(cutTerm(marked[len(buffer):]))]
}

func hasPartMarker(term string) bool {
	return IdentifierMarker <= PartMarker(term[0]) && PartMarker(term[0]) <= OverlapMarker
}

// locatedTerm is the final term of a variant, and its range in the text.
type locatedTerm[Term comparable] struct {
	term Term
	textRange
}

// visitMarkers visits the markers that a token needs, each with its terms or else the zero Term. variants must include those with equal terms.
func visitMarkers[Term comparable](token Term, variants []locatedTerm[Term], visit func(marker PartMarker, term, nextTerm Term)) {
	minEnd, maxStart := uint32(math.MaxUint32), uint32(0)
	for _, v := range variants {
		minEnd, maxStart = min(minEnd, v.end), max(maxStart, v.start)
	}
	if maxStart < minEnd {
		return
	}
	var none Term
	visit(IdentifierMarker, none, none)
	for _, marker := range [...]PartMarker{InitialMarker, FinalMarker} {
		terms := append(make([]Term, 0, 8), token)
		for _, v := range variants {
			if (marker == InitialMarker && v.start < minEnd || marker == FinalMarker && v.end > maxStart) && !slices.Contains(terms, v.term) {
				terms = append(terms, v.term)
			}
		}
		for _, term := range terms {
			visit(marker, term, none)
		}
	}
	visitRepetitions(variants, visit)
}

func visitRepetitions[Term comparable](variants []locatedTerm[Term], visit func(marker PartMarker, term, nextTerm Term)) {
	var repeatedTerms []Term
	var overlaps [][2]Term
	for _, part := range variants {
		if !slices.ContainsFunc(variants, func(other locatedTerm[Term]) bool { return other.term == part.term && other.start != part.start }) {
			continue
		}
		if !slices.Contains(repeatedTerms, part.term) {
			repeatedTerms = append(repeatedTerms, part.term)
			visit(RepetitionMarker, part.term, *new(Term))
		}
		for _, left := range variants {
			if left.end != part.end || left.start >= part.start {
				continue
			}
			for _, right := range variants {
				if overlap := [2]Term{left.term, right.term}; right.start == part.start && right.end > part.end && !slices.Contains(overlaps, overlap) {
					overlaps = append(overlaps, overlap)
					visit(OverlapMarker, left.term, right.term)
				}
			}
		}
	}
}
