package search

import (
	"math/bits"

	"github.com/genswitch/genswitch/internal/engine/analysis"
)

// ordinalSet is a bitmap of the ordinals of one token's parts.
type ordinalSet uint64

const firstOrdinal ordinalSet = 1

// listTermOrdinals yields the ordinals of the terms that can start at one of the parts.
func (o ordinalSet) listTermOrdinals(yield func(ordinal int) bool) {
	for rest := o | (o&firstOrdinal)<<analysis.WholeOrdinal; rest != 0; rest &= rest - 1 {
		if !yield(bits.TrailingZeros64(uint64(rest))) {
			return
		}
	}
}

// getFirstPart returns the part at which a term with ordinal starts.
func getFirstPart(ordinal int) ordinalSet { return 1 << (ordinal % analysis.WholeOrdinal) }

// repetitiveToken is a token with an analysis.RepetitionMarker. Only ordinals order its parts.
type repetitiveToken struct {
	position uint32
	// ends has the parts at which the sequence so far can end, and nextEnds those for one more part of it.
	ends, nextEnds ordinalSet
	lastPart       ordinalSet
}

// markPrefix returns the prefix of the markers of those completions of p that have ordinal.
func (p queryPrefix) markPrefix(ordinal int) queryPrefix {
	marked := queryPrefix{text: analysis.FormatOrdinalTerm(ordinal, p.text)}
	if p.stem != "" {
		marked.stem = analysis.FormatOrdinalTerm(ordinal, p.stem)
	}
	return marked
}

// visitMarked visits those of f.repetitive that are at positions, which are a result of one of the functions of text.
func (f *occurrenceFinder) visitMarked(positions []uint32, text *positionSource, visit func(*repetitiveToken)) {
	if text.meter.addWork(0) != nil || len(positions) == 0 {
		return
	}
	marked := f.setPositions(positions, text)
	for i := range f.repetitive {
		if token := &f.repetitive[i]; marked.getBit(token.position) != 0 {
			visit(token)
		}
	}
	_ = text.meter.addWork(len(f.repetitive)) // The meter keeps its error.
}

// loadRepetitive sets f.repetitive. A sequence can start at any part.
func (f *occurrenceFinder) loadRepetitive(s *sequence, text *positionSource) {
	if f.repetitive = f.repetitive[:0]; len(s.parts) == 0 {
		return
	}
	for position := range f.loadPositions(s.repetitionTerm, text).listDocuments {
		f.repetitive = append(f.repetitive, repetitiveToken{position: position})
	}
	for ordinal, loadedCount := 1, 0; ordinal < analysis.WholeOrdinal && loadedCount < len(f.repetitive); ordinal++ {
		f.visitMarked(text.findPositions(analysis.FormatOrdinalTerm(ordinal, "")), text, func(token *repetitiveToken) {
			token.lastPart, token.ends = 1<<ordinal, 2<<ordinal-1
			loadedCount++
		})
	}
}

// mapEnds replaces the ends of the repetitive tokens at candidates by getEnds of each ordinal at which findPositions continues
// the sequence. It removes the tokens without such an ordinal from candidates.
func (f *occurrenceFinder) mapEnds(
	candidates positionSet, text *positionSource, findPositions func(ordinal int) []uint32, getEnds func(ordinal int) ordinalSet,
) {
	var ends ordinalSet
	for i := range f.repetitive {
		token := &f.repetitive[i]
		if token.nextEnds = 0; candidates.getBit(token.position) == 0 {
			token.ends = 0
		}
		ends |= token.ends
	}
	for ordinal := range ends.listTermOrdinals {
		f.visitMarked(findPositions(ordinal), text, func(token *repetitiveToken) {
			if token.ends&getFirstPart(ordinal) != 0 {
				token.nextEnds |= min(getEnds(ordinal), token.lastPart)
			}
		})
	}
	for i, token := range f.repetitive {
		if f.repetitive[i].ends = token.nextEnds; token.nextEnds == 0 {
			candidates.removeDocument(token.position)
		}
	}
}

// removeInnerEnds removes the repetitive tokens from f.starts in which the sequence so far does not reach the last part.
func (f *occurrenceFinder) removeInnerEnds() {
	for _, token := range f.repetitive {
		if token.ends&token.lastPart == 0 {
			f.starts.removeDocument(token.position)
		}
	}
}

// advanceEnds extends the sequence by part, and removes the repetitive tokens from positions.inSameToken that have it only elsewhere.
func (f *occurrenceFinder) advanceEnds(part analysis.QueryPart, positions partPositions, text *positionSource) {
	if len(f.repetitive) == 0 {
		return
	}
	findPair := func(ordinal int) []uint32 { return text.findPositions(analysis.FormatOrdinalTerm(ordinal, part.Pair)) }
	f.mapEnds(positions.inSameToken, text, findPair, func(ordinal int) ordinalSet { return 2 << ordinal })
	for i := range f.repetitive {
		if token := &f.repetitive[i]; positions.inNextToken.getBit(token.position) != 0 {
			token.ends |= firstOrdinal
		}
	}
	// For a removed part, this is the marker of every identifier.
	f.visitMarked(text.findPositions(analysis.FormatOrdinalTerm(analysis.WholeOrdinal, part.Text)), text, func(token *repetitiveToken) {
		if positions.inNextToken.getBit(token.position) != 0 {
			token.ends |= token.lastPart
		}
	})
}

// rewindEnds undoes advanceEnds for complete occurrences, and leaves in positions only the ways in which these reach a token.
func (f *occurrenceFinder) rewindEnds(positions partPositions) {
	same, next := positions.inSameToken, positions.inNextToken
	for _, token := range f.repetitive {
		switch {
		case same.getBit(token.position)&next.getBit(token.position) == 0:
		case token.ends == firstOrdinal:
			same.removeDocument(token.position)
		case token.ends&firstOrdinal == 0:
			next.removeDocument(token.position)
		}
	}
	for i := range f.repetitive {
		token := &f.repetitive[i]
		if token.ends >>= 1; same.getBit(token.position) == 0 {
			token.ends = 0
		}
		if next.loadWord(int(token.position)+1)&1 != 0 {
			token.ends |= token.lastPart
		}
	}
}
