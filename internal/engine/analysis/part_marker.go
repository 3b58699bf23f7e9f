package analysis

import (
	"math"
	"slices"
)

// PartMarker is the first byte of a variant that tells where in its token another variant is. The parts of an identifier
// share one position, so without markers the phrase "get user" would match "getName myUser". No term starts with whitespace.
type PartMarker byte

const (
	// IdentifierMarker, with no term after it, marks a token of several parts. It also precedes each term that spans them all.
	IdentifierMarker PartMarker = '\t' + iota
	// InitialMarker precedes each term at the start of such a token, and FinalMarker each at its end.
	InitialMarker
	FinalMarker
	// RepetitionMarker, with no term after it, marks a token that has a term more than once. Its pairs do not order its
	// parts: those of getUserByUserId also spell getUserId.
	RepetitionMarker
	// ordinalMarker precedes the ordinal of a part of such a token, and a term that starts with that part.
	ordinalMarker
)

// WholeOrdinal stands for all parts of a token. It exceeds their ordinals, which count from 0.
const WholeOrdinal = maxPartCount

// HasPartMarkers reports whether a Field of s can have variants with a PartMarker.
func (s *Scheme) HasPartMarkers() bool {
	return slices.Contains(s.Analyzer.Filters, filterIdentifierParts)
}

// AppendTerm appends the variant that marks term.
func (m PartMarker) AppendTerm(buffer, term []byte) []byte { return m.appendVariant(buffer, 0, term) }

// FormatOrdinalTerm returns the variant of a token with a RepetitionMarker in which term starts with the part at ordinal.
// The empty term is at the last part.
func FormatOrdinalTerm(ordinal int, term string) string {
	if ordinal == WholeOrdinal {
		return string(IdentifierMarker.AppendTerm(nil, []byte(term)))
	}
	return string(ordinalMarker.appendVariant(nil, ordinal, []byte(term)))
}

func (m PartMarker) appendVariant(buffer []byte, ordinal int, term []byte) []byte {
	marked := append(buffer, byte(m))
	if m == ordinalMarker {
		marked = append(marked, byte('0'+ordinal))
	}
	marked = append(marked, term...)
	return marked[:len(buffer)+len(cutTerm(marked[len(buffer):]))]
}

func hasPartMarker(term string) bool {
	return IdentifierMarker <= PartMarker(term[0]) && PartMarker(term[0]) <= ordinalMarker
}

// CutPartMarker returns the term that a variant with a PartMarker marks, which may be empty.
func CutPartMarker(variant []byte) (term []byte, found bool) {
	switch {
	case !hasPartMarker(string(variant[:1])):
		return variant, false
	case PartMarker(variant[0]) == ordinalMarker:
		return variant[min(2, len(variant)):], true
	default:
		return variant[1:], true
	}
}

// locatedTerm is the final term of a variant, and its range in the text.
type locatedTerm[Term comparable] struct {
	term Term
	textRange
}

// markedTerm is a variant with a PartMarker.
type markedTerm[Term comparable] struct {
	marker  PartMarker
	ordinal int
	term    Term
	hasTerm bool
}

// visitMarkers visits the markers that the token of group needs. variants must include those with equal terms.
func visitMarkers[Term comparable](group []pendingToken, token Term, variants []locatedTerm[Term], visit func(markedTerm[Term])) {
	minEnd, maxStart := uint32(math.MaxUint32), uint32(0)
	for _, v := range variants {
		minEnd, maxStart = min(minEnd, v.end), max(maxStart, v.start)
	}
	if maxStart < minEnd {
		return
	}
	visit(markedTerm[Term]{marker: IdentifierMarker})
	for _, marker := range [...]PartMarker{IdentifierMarker, InitialMarker, FinalMarker} {
		terms := append(make([]Term, 0, 8), token)
		for _, v := range variants {
			if (marker == FinalMarker || v.start < minEnd) && (marker == InitialMarker || v.end > maxStart) && !slices.Contains(terms, v.term) {
				terms = append(terms, v.term)
			}
		}
		for _, term := range terms {
			visit(markedTerm[Term]{marker, 0, term, true})
		}
	}
	if hasRepeatedTerm(variants) {
		visitOrdinals(listPartStarts(group), variants, visit)
	}
}

func visitOrdinals[Term comparable](partStarts []uint32, variants []locatedTerm[Term], visit func(markedTerm[Term])) {
	if len(partStarts) == 0 {
		return
	}
	visit(markedTerm[Term]{marker: RepetitionMarker})
	visit(markedTerm[Term]{marker: ordinalMarker, ordinal: len(partStarts) - 1})
	for i, v := range variants {
		ordinal, isAtPart := slices.BinarySearch(partStarts, v.start)
		isDuplicate := slices.ContainsFunc(variants[:i], func(other locatedTerm[Term]) bool { return other.term == v.term && other.start == v.start })
		if isAtPart && !isDuplicate {
			visit(markedTerm[Term]{ordinalMarker, ordinal, v.term, true})
		}
	}
}

func hasRepeatedTerm[Term comparable](variants []locatedTerm[Term]) bool {
	for i, v := range variants {
		if slices.ContainsFunc(variants[:i], func(other locatedTerm[Term]) bool { return other.term == v.term && other.start != v.start }) {
			return true
		}
	}
	return false
}

// listPartStarts returns the offsets of the parts in group, or nil if two share one, as after a filter has expanded a character.
func listPartStarts(group []pendingToken) (starts []uint32) {
	for _, t := range group {
		switch {
		case t.kind != kindPart:
		case slices.Contains(starts, t.start):
			return nil
		default:
			starts = append(starts, t.start)
		}
	}
	return starts
}
