package occurrence

import (
	"slices"

	"github.com/genswitch/genswitch/internal/engine/queryplan"
)

// partPositions are the positions at which a part follows all earlier ones, by where the previous part is.
type partPositions struct{ inSameToken, inNextToken PositionSet }

// followParts sets f.parts, and f.starts to the positions at which the parts of s end.
func (f *Finder) followParts(s *queryplan.Sequence, text *Text) error {
	parts := s.Parts
	f.Starts.ResetFull(int(text.PositionCount))
	f.parts = append(f.parts, make([]partPositions, max(len(parts)-len(f.parts), 0))...)
	f.loadRepetitive(s, text)
	for i, part := range parts {
		if i > 0 {
			same, next := &f.parts[i].inSameToken, &f.parts[i].inNextToken
			same.CopyFrom(f.Starts)
			same.RetainAll(f.loadPositions(part.Pair, text))
			f.removeInnerEnds()
			f.Starts.RemoveAll(f.loadUnmarked(s.IdentifierTerm, parts[i-1].FinalMarker, text))
			if text.BodyStart > 0 {
				f.Starts.RemoveBit(text.BodyStart - 1)
			}
			next.ResetEmpty(int(text.PositionCount))
			next.AddShifted(f.Starts, 1)
			next.RemoveAll(f.loadUnmarked(s.IdentifierTerm, part.InitialMarker, text))
			f.advanceEnds(part.Analyzed, f.parts[i], text)
			f.Starts.CopyFrom(*same)
			f.Starts.AddShifted(*next, 0)
		}
		if part.Term != queryplan.NoTerm {
			f.Starts.RetainAll(f.loadPositions(part.Term, text))
		}
		if text.Meter.CheckpointError != nil || f.Starts.IsEmpty() {
			break
		}
	}
	if s.LastOffset > 0 {
		f.removeInnerEnds()
		for i := range f.Repetitive {
			f.Repetitive[i].Ends &= f.Repetitive[i].lastPart
		}
	}
	return text.Meter.CheckpointError
}

// visitParts visits each term of parts with its positions in the occurrences that end at f.starts, which it overwrites.
func (f *Finder) visitParts(parts []queryplan.Part, visit func(term int, positions PositionSet)) {
	for i, part := range slices.Backward(parts) {
		if part.Term != queryplan.NoTerm {
			visit(part.Term, f.Starts)
		}
		if i == 0 {
			return
		}
		same, next := f.parts[i].inSameToken, f.parts[i].inNextToken
		same.RetainAll(f.Starts)
		next.RetainAll(f.Starts)
		if f.rewindEnds(f.parts[i]); part.Pair != queryplan.NoTerm {
			visit(part.Pair, same)
		}
		f.Starts.CopyFrom(same)
		f.Starts.AddShifted(next, -1)
	}
}
