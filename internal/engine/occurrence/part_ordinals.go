package occurrence

import (
	"math/bits"

	"github.com/genswitch/genswitch/internal/engine/analysis"
	"github.com/genswitch/genswitch/internal/engine/queryplan"
)

// OrdinalSet is a bitmap of the ordinals of one token's parts.
type OrdinalSet uint64

const firstOrdinal OrdinalSet = 1

// ListTermOrdinals yields the ordinals of the terms that can start at one of the parts.
func (o OrdinalSet) ListTermOrdinals(yield func(ordinal int) bool) {
	for rest := o | (o&firstOrdinal)<<analysis.WholeOrdinal; rest != 0; rest &= rest - 1 {
		if !yield(bits.TrailingZeros64(uint64(rest))) {
			return
		}
	}
}

// GetFirstPart returns the part at which a term with ordinal starts.
func GetFirstPart(ordinal int) OrdinalSet { return 1 << (ordinal % analysis.WholeOrdinal) }

// RepetitiveToken is a token with an analysis.RepetitionMarker. Only ordinals order its parts.
type RepetitiveToken struct {
	Position uint32
	// Ends has the parts at which the sequence so far can end, and nextEnds those for one more part of it.
	Ends, nextEnds OrdinalSet
	lastPart       OrdinalSet
}

// visitMarked visits those of f.repetitive that are at positions, which are a result of one of the functions of text.
func (f *Finder) visitMarked(positions []uint32, text *Text, visit func(*RepetitiveToken)) {
	if text.Meter.AddWork(0) != nil || len(positions) == 0 {
		return
	}
	marked := f.setPositions(positions, text)
	for i := range f.Repetitive {
		if token := &f.Repetitive[i]; marked.GetBit(token.Position) != 0 {
			visit(token)
		}
	}
	_ = text.Meter.AddWork(len(f.Repetitive)) // The meter keeps its error.
}

// loadRepetitive sets f.repetitive. A sequence can start at any part.
func (f *Finder) loadRepetitive(s *queryplan.Sequence, text *Text) {
	if f.Repetitive = f.Repetitive[:0]; len(s.Parts) == 0 {
		return
	}
	for position := range f.loadPositions(s.RepetitionTerm, text).ListBits {
		f.Repetitive = append(f.Repetitive, RepetitiveToken{Position: position})
	}
	for ordinal, loadedCount := 1, 0; ordinal < analysis.WholeOrdinal && loadedCount < len(f.Repetitive); ordinal++ {
		f.visitMarked(text.FindPositions(analysis.FormatOrdinalTerm(ordinal, "")), text, func(token *RepetitiveToken) {
			token.lastPart, token.Ends = 1<<ordinal, 2<<ordinal-1
			loadedCount++
		})
	}
}

// MapEnds replaces the ends of the repetitive tokens at candidates by getEnds of each ordinal at which FindPositions continues
// the sequence. It removes the tokens without such an ordinal from candidates.
func (f *Finder) MapEnds(
	candidates PositionSet, text *Text, findPositions func(ordinal int) []uint32, getEnds func(ordinal int) OrdinalSet,
) {
	var ends OrdinalSet
	for i := range f.Repetitive {
		token := &f.Repetitive[i]
		if token.nextEnds = 0; candidates.GetBit(token.Position) == 0 {
			token.Ends = 0
		}
		ends |= token.Ends
	}
	for ordinal := range ends.ListTermOrdinals {
		f.visitMarked(findPositions(ordinal), text, func(token *RepetitiveToken) {
			if token.Ends&GetFirstPart(ordinal) != 0 {
				token.nextEnds |= min(getEnds(ordinal), token.lastPart)
			}
		})
	}
	for i, token := range f.Repetitive {
		if f.Repetitive[i].Ends = token.nextEnds; token.nextEnds == 0 {
			candidates.RemoveBit(token.Position)
		}
	}
}

// removeInnerEnds removes the repetitive tokens from f.starts in which the sequence so far does not reach the last part.
func (f *Finder) removeInnerEnds() {
	for _, token := range f.Repetitive {
		if token.Ends&token.lastPart == 0 {
			f.Starts.RemoveBit(token.Position)
		}
	}
}

// advanceEnds extends the sequence by part, and removes the repetitive tokens from positions.inSameToken that have it only elsewhere.
func (f *Finder) advanceEnds(part analysis.QueryPart, positions partPositions, text *Text) {
	if len(f.Repetitive) == 0 {
		return
	}
	findPair := func(ordinal int) []uint32 { return text.FindPositions(analysis.FormatOrdinalTerm(ordinal, part.Pair)) }
	f.MapEnds(positions.inSameToken, text, findPair, func(ordinal int) OrdinalSet { return 2 << ordinal })
	for i := range f.Repetitive {
		if token := &f.Repetitive[i]; positions.inNextToken.GetBit(token.Position) != 0 {
			token.Ends |= firstOrdinal
		}
	}
	// For a removed part, this is the marker of every identifier.
	f.visitMarked(text.FindPositions(analysis.FormatOrdinalTerm(analysis.WholeOrdinal, part.Text)), text, func(token *RepetitiveToken) {
		if positions.inNextToken.GetBit(token.Position) != 0 {
			token.Ends |= token.lastPart
		}
	})
}

// rewindEnds undoes advanceEnds for complete occurrences, and leaves in positions only the ways in which these reach a token.
func (f *Finder) rewindEnds(positions partPositions) {
	same, next := positions.inSameToken, positions.inNextToken
	for _, token := range f.Repetitive {
		switch {
		case same.GetBit(token.Position)&next.GetBit(token.Position) == 0:
		case token.Ends == firstOrdinal:
			same.RemoveBit(token.Position)
		case token.Ends&firstOrdinal == 0:
			next.RemoveBit(token.Position)
		}
	}
	for i := range f.Repetitive {
		token := &f.Repetitive[i]
		if token.Ends >>= 1; same.GetBit(token.Position) == 0 {
			token.Ends = 0
		}
		if next.LoadWord(int(token.Position)+1)&1 != 0 {
			token.Ends |= token.lastPart
		}
	}
}
