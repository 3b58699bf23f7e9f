package search

import (
	"cmp"
	"iter"
	"math"
	"slices"

	"github.com/genswitch/genswitch/internal/engine/segment"
)

// positionSet is a bitmap of the positions of one text.
type positionSet = documentSet

// positionSource is a document, or an analyzed part of one.
type positionSource struct {
	// getPositions returns those of a term, each plus base.
	getPositions func(term int) []uint32
	// findPositions is getPositions for a marker that is not in Query.terms, since few texts need it.
	findPositions func(term string) []uint32
	base          uint32
	// bodyStart is 0 unless the text has a title before its body.
	bodyStart, positionCount uint32
	meter                    *workMeter
}

// occurrenceFinder finds all occurrences of a sequence in a text. It tests 64 starts at a time, so a repetitive
// sequence in a repetitive text costs no more than any other.
type occurrenceFinder struct {
	starts, positions positionSet
	tokens            []sequenceToken
	parts             []partPositions
	repetitive        []repetitiveToken // by position
}

// groupByTerm yields each distinct term of tokens, and the tokens that have it.
func (f *occurrenceFinder) groupByTerm(tokens []sequenceToken) iter.Seq2[int, []sequenceToken] {
	return func(yield func(int, []sequenceToken) bool) {
		f.tokens = append(f.tokens[:0], tokens...)
		slices.SortFunc(f.tokens, func(left, right sequenceToken) int { return cmp.Compare(left.term, right.term) })
		for start, end := 0, 1; start < len(f.tokens); start, end = end, end+1 {
			for end < len(f.tokens) && f.tokens[end].term == f.tokens[start].term {
				end++
			}
			if !yield(f.tokens[start].term, f.tokens[start:end]) {
				return
			}
		}
	}
}

// loadPositions returns the positions of a term, or none for noTerm. The result is valid until the next call.
func (f *occurrenceFinder) loadPositions(term int, text *positionSource) positionSet {
	if term == noTerm {
		return f.setPositions(nil, text)
	}
	return f.setPositions(text.getPositions(term), text)
}

func (f *occurrenceFinder) setPositions(positions []uint32, text *positionSource) positionSet {
	f.positions.resetEmpty(int(text.positionCount))
	for _, position := range positions {
		f.positions.addDocument(position - text.base)
	}
	_ = text.meter.addWork(len(f.positions) + len(positions)) // The meter keeps its error.
	return f.positions
}

// loadUnmarked is loadPositions for the identifiers that have term and lack marker.
func (f *occurrenceFinder) loadUnmarked(term, marker int, text *positionSource) positionSet {
	if marker == noTerm {
		return f.loadPositions(noTerm, text)
	}
	identifiers := f.loadPositions(term, text)
	for _, position := range text.getPositions(marker) {
		identifiers.removeDocument(position - text.base)
	}
	return identifiers
}

// findStarts sets f.starts to the positions from which text has the complete tokens of s. Those tokens, unlike the
// parts before them, may cross from the title into the body.
func (f *occurrenceFinder) findStarts(s *sequence, text *positionSource) error {
	if err := f.followParts(s, text); err != nil {
		return err
	}
	for i, tokens := range [...][]sequenceToken{s.tokens, s.markers} {
		for term, group := range f.groupByTerm(tokens) {
			var positions positionSet
			var inversion uint64
			if i == 0 {
				positions = f.loadPositions(term, text)
			} else {
				positions, inversion = f.loadUnmarked(s.identifierTerm, term, text), math.MaxUint64
			}
			for _, token := range group {
				for word := range f.starts {
					f.starts[word] &= positions.loadWord(64*word+int(token.offset)) ^ inversion
				}
				if err := text.meter.addWork(len(f.starts)); err != nil || f.starts.isEmpty() {
					return err
				}
			}
		}
	}
	return nil
}

// visitOccurrences visits each term of s with its positions in the occurrences at f.starts, which it overwrites.
func (f *occurrenceFinder) visitOccurrences(s *sequence, meter *workMeter, visit func(term int, positions positionSet)) error {
	for term, group := range f.groupByTerm(s.tokens) {
		clear(f.positions)
		for _, token := range group {
			f.positions.addShifted(f.starts, int(token.offset))
			if err := meter.addWork(len(f.positions)); err != nil {
				return err
			}
		}
		visit(term, f.positions)
	}
	f.visitParts(s.parts, visit)
	return nil
}

// findStarts sets e.finder.starts for s in the first of documents, and returns the position from which they count. It
// loads each term for all of documents, so that their cache misses overlap.
func (e *evaluator) findStarts(s *sequence, documents []*evaluation) (base uint32, err error) {
	first, source := documents[0], documents[0].source.segment
	getPositions := func(term int) []uint32 {
		if !first.occurrences[term].isLoaded && e.lookup.getPostings(int(first.sourceIndex))[term].GetCount() > 0 {
			e.loadTerm(term, documents)
		}
		return e.getPositions(first, term)
	}
	base = source.GetStart(first.document)
	bodyStart, end := e.loadLayout(source, first.document).BodyStart, source.GetStart(first.document+1)
	findPositions := func(term string) []uint32 {
		var postings segment.Postings
		if postings.Reset(source, source.FindTerm([]byte(term))); postings.GetCount() == 0 {
			return nil
		}
		e.reader.positions = postings.AppendRange(e.reader.positions[:0], base, end)
		return e.reader.positions
	}
	// A damaged start must not size an allocation.
	text := positionSource{getPositions, findPositions, base, bodyStart - base, min(end-base, source.GetPositionCount()), &e.lookup.workMeter}
	return base, e.finder.findStarts(s, &text)
}
