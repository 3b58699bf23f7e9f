// Package occurrence finds the sequences of a query in the positions of a document or of an analyzed text.
package occurrence

import (
	"cmp"
	"iter"
	"math"
	"slices"

	"github.com/genswitch/genswitch/internal/engine/bitmap"
	"github.com/genswitch/genswitch/internal/engine/queryplan"
	"github.com/genswitch/genswitch/internal/engine/workmeter"
)

// PositionSet is a bitmap of the positions of one text.
type PositionSet = bitmap.Set

// Text is a document, or an analyzed part of one.
type Text struct {
	// GetPositions returns those of a term, each plus base.
	GetPositions func(term int) []uint32
	// FindPositions is GetPositions for a marker that is not in Plan.Terms, since few texts need it.
	FindPositions func(term string) []uint32
	Base          uint32
	// BodyStart is 0 unless the text has a title before its body.
	BodyStart, PositionCount uint32
	Meter                    *workmeter.Meter
}

// Finder finds all occurrences of a sequence in a text. It tests 64 starts at a time, so a repetitive
// sequence in a repetitive text costs no more than any other.
type Finder struct {
	Starts, positions PositionSet
	tokens            []queryplan.Token
	parts             []partPositions
	Repetitive        []RepetitiveToken // by position
}

// groupByTerm yields each distinct term of tokens, and the tokens that have it.
func (f *Finder) groupByTerm(tokens []queryplan.Token) iter.Seq2[int, []queryplan.Token] {
	return func(yield func(int, []queryplan.Token) bool) {
		f.tokens = append(f.tokens[:0], tokens...)
		slices.SortFunc(f.tokens, func(left, right queryplan.Token) int { return cmp.Compare(left.Term, right.Term) })
		for start, end := 0, 1; start < len(f.tokens); start, end = end, end+1 {
			for end < len(f.tokens) && f.tokens[end].Term == f.tokens[start].Term {
				end++
			}
			if !yield(f.tokens[start].Term, f.tokens[start:end]) {
				return
			}
		}
	}
}

// loadPositions returns the positions of a term, or none for queryplan.NoTerm. The result is valid until the next call.
func (f *Finder) loadPositions(term int, text *Text) PositionSet {
	if term == queryplan.NoTerm {
		return f.setPositions(nil, text)
	}
	return f.setPositions(text.GetPositions(term), text)
}

func (f *Finder) setPositions(positions []uint32, text *Text) PositionSet {
	f.positions.ResetEmpty(int(text.PositionCount))
	for _, position := range positions {
		f.positions.AddBit(position - text.Base)
	}
	_ = text.Meter.AddWork(len(f.positions) + len(positions)) // The meter keeps its error.
	return f.positions
}

// loadUnmarked is loadPositions for the identifiers that have term and lack marker.
func (f *Finder) loadUnmarked(term, marker int, text *Text) PositionSet {
	if marker == queryplan.NoTerm {
		return f.loadPositions(queryplan.NoTerm, text)
	}
	identifiers := f.loadPositions(term, text)
	for _, position := range text.GetPositions(marker) {
		identifiers.RemoveBit(position - text.Base)
	}
	return identifiers
}

// FindStarts sets f.starts to the positions from which text has the complete tokens of s. Those tokens, unlike the
// parts before them, may cross from the title into the body.
func (f *Finder) FindStarts(s *queryplan.Sequence, text *Text) error {
	if err := f.followParts(s, text); err != nil {
		return err
	}
	for i, tokens := range [...][]queryplan.Token{s.Tokens, s.Markers} {
		for term, group := range f.groupByTerm(tokens) {
			var positions PositionSet
			var inversion uint64
			if i == 0 {
				positions = f.loadPositions(term, text)
			} else {
				positions, inversion = f.loadUnmarked(s.IdentifierTerm, term, text), math.MaxUint64
			}
			for _, token := range group {
				for word := range f.Starts {
					f.Starts[word] &= positions.LoadWord(64*word+int(token.Offset)) ^ inversion
				}
				if err := text.Meter.AddWork(len(f.Starts)); err != nil || f.Starts.IsEmpty() {
					return err
				}
			}
		}
	}
	return nil
}

// VisitOccurrences visits each term of s with its positions in the occurrences at f.starts, which it overwrites.
func (f *Finder) VisitOccurrences(s *queryplan.Sequence, meter *workmeter.Meter, visit func(term int, positions PositionSet)) error {
	for term, group := range f.groupByTerm(s.Tokens) {
		clear(f.positions)
		for _, token := range group {
			f.positions.AddShifted(f.Starts, int(token.Offset))
			if err := meter.AddWork(len(f.positions)); err != nil {
				return err
			}
		}
		visit(term, f.positions)
	}
	f.visitParts(s.Parts, visit)
	return nil
}
