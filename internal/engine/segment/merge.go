package segment

import (
	"bytes"
	"slices"
	"sync"
)

// MergeInput is a segment and the documents that a merge leaves out of it.
type MergeInput struct {
	Segment *Segment
	Deleted []uint32 // distinct, in any order
}

// mergeSource is an input of a running merge.
type mergeSource struct {
	segment    *Segment
	numbers    []uint32 // output number of each document, or NoDocument
	hasDeletes bool
	terms      termIterator
}

// merger holds the buffers of a merge.
type merger struct {
	writer writer
	cursor Cursor
	layout Layout
}

var mergerPool = sync.Pool{New: func() any { return new(merger) }}

// Merge returns a heap-backed segment with the remaining documents of inputs, in order. The inputs
// must have one scheme. The result equals the segment that a Builder makes from those documents. numbers[i][d] is the new number of
// document d of input i, or NoDocument. A damaged input causes a *CorruptionError.
func Merge(inputs []MergeInput) (merged *Segment, numbers [][]uint32, err error) {
	segments := make([]*Segment, len(inputs))
	for i, input := range inputs {
		if err := input.Segment.Verify(); err != nil {
			return nil, nil, err
		}
		segments[i] = input.Segment
	}
	m := mergerPool.Get().(*merger)
	err = ReadAll(segments, func() (err error) {
		sources := make([]*mergeSource, len(inputs))
		for i, input := range inputs {
			sources[i] = m.copyDocuments(input)
			numbers = append(numbers, sources[i].numbers)
		}
		m.mergeTerms(sources)
		merged, err = m.writer.finish()
		return err
	})
	if err != nil {
		return nil, nil, err
	}
	m.cursor.Release()
	m.layout.Release()
	mergerPool.Put(m)
	return merged, numbers, nil
}

func (m *merger) copyDocuments(input MergeInput) *mergeSource {
	source := &mergeSource{
		segment:    input.Segment,
		numbers:    make([]uint32, input.Segment.GetDocumentCount()),
		hasDeletes: len(input.Deleted) > 0,
		terms:      termIterator{dictionary: &input.Segment.dictionary},
	}
	m.writer.documents.table.schemeParameters = input.Segment.documents.schemeParameters
	for _, document := range input.Deleted {
		source.numbers[document] = NoDocument
	}
	for document, number := range source.numbers {
		if number != NoDocument {
			source.numbers[document] = uint32(m.writer.documents.table.count)
			m.writer.documents.copyDocument(input.Segment, document, &m.layout)
		}
	}
	return source
}

// mergeTerms scans all sources for each term, which is faster than a heap for the 16 or fewer
// inputs of a tiered merge.
func (m *merger) mergeTerms(sources []*mergeSource) {
	sources = slices.DeleteFunc(sources, func(source *mergeSource) bool { return !source.terms.advance() })
	lowest, term := make([]*mergeSource, 0, len(sources)), &m.writer.term
	for len(sources) > 0 {
		lowest = findLowestTerm(sources, lowest[:0])
		term.resize(0)
		term.positions.reset()
		term.counts = TermCounts{}
		for _, source := range lowest {
			m.copyPostings(source)
		}
		if len(term.Documents) > 0 {
			m.writer.addTerm(lowest[0].terms.getTerm())
		}
		for _, source := range lowest {
			if !source.terms.advance() {
				index := slices.Index(sources, source)
				sources = slices.Delete(sources, index, index+1)
			}
		}
	}
}

// findLowestTerm appends to the empty slice lowest the sources whose current term is the lowest.
func findLowestTerm(sources, lowest []*mergeSource) []*mergeSource {
	prefix := sources[0].terms.prefix
	for _, source := range sources[1:] {
		prefix = min(prefix, source.terms.prefix)
	}
	for _, source := range sources {
		if source.terms.prefix != prefix {
			continue
		}
		if len(lowest) > 0 {
			order := bytes.Compare(source.terms.getTerm(), lowest[0].terms.getTerm())
			if order > 0 {
				continue
			}
			if order < 0 {
				lowest = lowest[:0]
			}
		}
		lowest = append(lowest, source)
	}
	return lowest
}

// copyPostings appends the remaining postings of the source's current term to m.writer.term.
func (m *merger) copyPostings(source *mergeSource) {
	cursor, counts := &m.cursor, &m.writer.term.counts
	cursor.Reset(source.segment, source.terms.location)
	counts.Add(cursor.counts)
	for block := range cursor.blockCount {
		cursor.unpackBlock(block)
		runStart := 0
		if source.hasDeletes {
			for i, document := range cursor.documents[:cursor.length] {
				if source.numbers[document] == NoDocument {
					m.copyRun(source, runStart, i)
					cursor.index, runStart = i, i+1
					occurrences := cursor.GetOccurrences()
					counts.Subtract(occurrences.ComputeTermCounts(source.segment, document, &m.layout))
				}
			}
		}
		m.copyRun(source, runStart, cursor.length)
	}
}

// copyRun appends the postings [start, end) of the cursor's block. The encoding of a document's
// positions does not depend on its segment, so they are copied without decoding.
func (m *merger) copyRun(source *mergeSource, start, end int) {
	if start == end {
		return
	}
	cursor, term := &m.cursor, &m.writer.term
	output := len(term.Documents)
	term.resize(output + end - start)
	for i := start; i < end; i, output = i+1, output+1 {
		term.Documents[output], term.frequencies[output] = source.numbers[cursor.documents[i]], cursor.frequencies[i]
		term.titleFrequencies[output], term.peaks[output] = cursor.titleFrequencies[i], cursor.peaks[i]
	}
	term.positions.appendBits(cursor.data, cursor.getPositionsOffset(start), cursor.getPositionsOffset(end))
}
