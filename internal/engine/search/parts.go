package search

import (
	"slices"

	"github.com/genswitch/genswitch/internal/engine/analysis"
)

// noTerm stands for an index in Query.terms where a sequencePart has none.
const noTerm = -1

// sequencePart is an analysis.QueryPart, with its terms and their markers as indexes in Query.terms.
type sequencePart struct {
	term, pair, initialMarker, finalMarker int
	analyzed                               analysis.QueryPart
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
		isInitial := i > 0 && s.tokens[i-1].offset < token.offset
		isFinal := token.offset < s.lastOffset && (i+1 == len(s.tokens) || token.offset < s.tokens[i+1].offset)
		marker := analysis.IdentifierMarker
		switch {
		case !isInitial && !isFinal:
			continue
		case !isFinal:
			marker = analysis.InitialMarker
		case !isInitial:
			marker = analysis.FinalMarker
		}
		s.markers = append(s.markers, sequenceToken{addMarker(marker, token.term), token.offset})
	}
	if s.hasPrefix() && len(s.tokens) > 0 && s.tokens[len(s.tokens)-1].offset < s.lastOffset {
		markTerm := func(term string) string { return string(analysis.InitialMarker.AppendTerm(nil, []byte(term))) }
		s.markedPrefix = &queryPrefix{markTerm(q.prefixes[s.prefix].text), markTerm(q.prefixes[s.prefix].stem)}
	}
	for i := range s.parts {
		if part := &s.parts[i]; part.term != noTerm {
			part.initialMarker, part.finalMarker = addMarker(analysis.InitialMarker, part.term), addMarker(analysis.FinalMarker, part.term)
		}
	}
	if len(s.parts) > 0 {
		s.repetitionTerm = q.addTerm(string(analysis.RepetitionMarker.AppendTerm(nil, nil)))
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
	f.loadRepetitive(s, text)
	for i, part := range parts {
		if i > 0 {
			same, next := &f.parts[i].inSameToken, &f.parts[i].inNextToken
			same.copyFrom(f.starts)
			same.retainAll(f.loadPositions(part.pair, text))
			f.removeInnerEnds()
			f.starts.removeAll(f.loadUnmarked(s.identifierTerm, parts[i-1].finalMarker, text))
			if text.bodyStart > 0 {
				f.starts.removeDocument(text.bodyStart - 1)
			}
			next.resetEmpty(int(text.positionCount))
			next.addShifted(f.starts, 1)
			next.removeAll(f.loadUnmarked(s.identifierTerm, part.initialMarker, text))
			f.advanceEnds(part.analyzed, f.parts[i], text)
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
	if s.lastOffset > 0 {
		f.removeInnerEnds()
		for i := range f.repetitive {
			f.repetitive[i].ends &= f.repetitive[i].lastPart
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
		same.retainAll(f.starts)
		next.retainAll(f.starts)
		if f.rewindEnds(f.parts[i]); part.pair != noTerm {
			visit(part.pair, same)
		}
		f.starts.copyFrom(same)
		f.starts.addShifted(next, -1)
	}
}
