package search

import (
	"slices"

	"github.com/genswitch/genswitch/internal/engine/analysis"
)

// noTerm stands for an index in Query.terms where a sequencePart has none.
const noTerm = -1

// sequencePart is an analysis.QueryPart, and the markers of its term, as indexes in Query.terms.
type sequencePart struct {
	term, pair, initialMarker, finalMarker int
	// A token with repetitionMarker, that of the previous part, holds this part and the two before it only if it has overlapMarker.
	repetitionMarker, overlapMarker int
}

// addOptionalTerm is addTerm, but returns noTerm for the empty term.
func (q *Query) addOptionalTerm(term string) int {
	if term == "" {
		return noTerm
	}
	return q.addTerm(term)
}

// forbidInnerParts lets s continue at a later position only from the end of a token, and at the start of one.
// Within a token, s cannot continue from another occurrence of a part.
func (q *Query) forbidInnerParts(s *sequence) {
	addMarker := func(marker analysis.PartMarker, term int) int {
		s.identifierTerm = q.addTerm(string(analysis.IdentifierMarker.AppendTerm(nil, nil)))
		return q.addTerm(string(marker.AppendTerm(nil, q.terms[term].text)))
	}
	for i, token := range s.tokens {
		if i > 0 && s.tokens[i-1].offset < token.offset {
			s.markers = append(s.markers, sequenceToken{addMarker(analysis.InitialMarker, token.term), token.offset})
		}
		if token.offset < s.lastOffset && (i+1 == len(s.tokens) || token.offset < s.tokens[i+1].offset) {
			s.markers = append(s.markers, sequenceToken{addMarker(analysis.FinalMarker, token.term), token.offset})
		}
	}
	if s.hasPrefix() && len(s.tokens) > 0 && s.tokens[len(s.tokens)-1].offset < s.lastOffset {
		markTerm := func(term string) string { return string(analysis.InitialMarker.AppendTerm(nil, []byte(term))) }
		s.markedPrefix = &queryPrefix{markTerm(q.prefixes[s.prefix].text), markTerm(q.prefixes[s.prefix].stem)}
	}
	for i := range s.parts {
		if part := &s.parts[i]; part.term != noTerm {
			part.initialMarker, part.finalMarker = addMarker(analysis.InitialMarker, part.term), addMarker(analysis.FinalMarker, part.term)
		}
		if part, previous := &s.parts[i], s.parts[max(i-1, 0)]; part.pair != noTerm && previous.pair != noTerm && previous.term != noTerm {
			part.repetitionMarker = addMarker(analysis.RepetitionMarker, previous.term)
			part.overlapMarker = q.addTerm(string(analysis.OverlapMarker.AppendTerms(nil, q.terms[previous.pair].text, q.terms[part.pair].text)))
		}
	}
}

// listTerms yields the terms that every occurrence of s has.
func (s sequence) listTerms(yield func(term int) bool) {
	for _, part := range s.parts[:max(len(s.parts)-1, 0)] {
		if part.term != noTerm && !yield(part.term) {
			return
		}
	}
	for _, token := range s.tokens {
		if !yield(token.term) {
			return
		}
	}
}

// partPositions are the positions at which a part follows all earlier ones, by where the previous part is.
type partPositions struct{ inSameToken, inNextToken positionSet }

// followParts sets f.parts, and f.starts to the positions at which the parts of s end.
func (f *occurrenceFinder) followParts(s *sequence, text *positionSource) error {
	parts := s.parts
	f.starts.resetFull(int(text.positionCount))
	f.parts = extendSlice(f.parts, len(parts))
	for i, part := range parts {
		if i > 0 {
			same, next := &f.parts[i].inSameToken, &f.parts[i].inNextToken
			same.copyFrom(f.starts)
			if same.retainAll(f.loadPositions(part.pair, text)); part.overlapMarker != noTerm {
				disjoint := f.loadUnmarked(part.repetitionMarker, part.overlapMarker, text)
				disjoint.removeAll(f.parts[i-1].inNextToken)
				same.removeAll(disjoint)
			}
			f.starts.removeAll(f.loadUnmarked(s.identifierTerm, parts[i-1].finalMarker, text))
			if text.bodyStart > 0 {
				f.starts.removeDocument(text.bodyStart - 1)
			}
			next.resetEmpty(int(text.positionCount))
			next.addShifted(f.starts, 1)
			next.removeAll(f.loadUnmarked(s.identifierTerm, part.initialMarker, text))
			f.starts.copyFrom(*same)
			f.starts.addShifted(*next, 0)
		}
		if part.term != noTerm {
			f.starts.retainAll(f.loadPositions(part.term, text))
		}
		if text.meter.checkpointError != nil || f.starts.isEmpty() {
			break
		}
	}
	return text.meter.checkpointError
}

// visitParts visits each term of parts with its positions in the occurrences that end at f.starts, which it overwrites.
func (f *occurrenceFinder) visitParts(parts []sequencePart, visit func(term int, positions positionSet)) {
	for i, part := range slices.Backward(parts) {
		if part.term != noTerm {
			visit(part.term, f.starts)
		}
		if i == 0 {
			return
		}
		same, next := f.parts[i].inSameToken, f.parts[i].inNextToken
		if same.retainAll(f.starts); part.pair != noTerm {
			visit(part.pair, same)
		}
		next.retainAll(f.starts)
		f.starts.copyFrom(same)
		f.starts.addShifted(next, -1)
	}
}
