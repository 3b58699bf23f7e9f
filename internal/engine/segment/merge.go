package segment

import (
	"bytes"
	"math"
	"slices"
	"sync"
)

// NoDocument is above every document number.
const NoDocument = math.MaxUint32

// MergeInput is a segment and the documents that a merge leaves out of it.
type MergeInput struct {
	Segment *Segment
	Deleted []uint32 // distinct, in any order
}

// mergeSource is an input of a running merge.
type mergeSource struct {
	segment        *Segment
	numbers        []uint32 // output number of each document, or NoDocument
	positionDeltas []uint32 // by document: its output positions less its input positions
	hasDeletes     bool
	terms          termIterator
}

// merger holds the buffers of a merge.
type merger struct {
	writer    writer
	positions []uint32     // of one term
	documents [1024]uint32 // of some positions
	layout    Layout
}

var mergerPool = sync.Pool{New: func() any { return new(merger) }}

// Merge returns a heap-backed segment with the remaining documents of inputs, in order. The inputs
// must have one scheme. The result equals the segment that a Builder makes from those documents. numbers[i][d] is the new number of
// document d of input i, or NoDocument. A damaged input causes a *CorruptionError.
func Merge(inputs []MergeInput) (merged *Segment, numbers [][]uint32, err error) {
	segments := make([]*Segment, len(inputs))
	for i, input := range inputs {
		segments[i] = input.Segment
	}
	m := mergerPool.Get().(*merger)
	err = ReadAll(segments, func() (err error) {
		sources := make([]*mergeSource, len(inputs))
		for i, input := range inputs {
			input.Segment.blocks.Require(input.Segment.data)
			sources[i] = m.copyDocuments(input)
			numbers = append(numbers, sources[i].numbers)
		}
		merged, err = m.writer.finish(func() { m.mergeTerms(sources) })
		return err
	})
	if err != nil {
		return nil, nil, err
	}
	m.layout.Release()
	mergerPool.Put(m)
	return merged, numbers, nil
}

func (m *merger) copyDocuments(input MergeInput) *mergeSource {
	source := &mergeSource{
		segment:        input.Segment,
		numbers:        make([]uint32, input.Segment.GetDocumentCount()),
		positionDeltas: make([]uint32, input.Segment.GetDocumentCount()),
		hasDeletes:     len(input.Deleted) > 0,
		terms:          termIterator{dictionary: &input.Segment.dictionary},
	}
	m.writer.documents.table.schemeParameters = input.Segment.documents.schemeParameters
	for _, document := range input.Deleted {
		source.numbers[document] = NoDocument
	}
	for document, number := range source.numbers {
		if number != NoDocument {
			source.numbers[document] = uint32(m.writer.documents.table.count)
			source.positionDeltas[document] = m.writer.documents.copyDocument(input.Segment, document, &m.layout)
		}
	}
	return source
}

// mergeTerms scans all sources for each term, which is faster than a heap for the 16 or fewer
// inputs of a tiered merge.
func (m *merger) mergeTerms(sources []*mergeSource) {
	sources = slices.DeleteFunc(sources, func(source *mergeSource) bool { return !source.terms.advance() })
	lowest := make([]*mergeSource, 0, len(sources))
	for len(sources) > 0 {
		lowest = findLowestTerm(sources, lowest[:0])
		m.positions = m.positions[:0]
		for _, source := range lowest {
			m.copyPositions(source)
		}
		if len(m.positions) > 0 {
			m.writer.addTerm(lowest[0].terms.getTerm(), m.positions)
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

// copyPositions appends the remaining positions of the source's current term to m.positions.
func (m *merger) copyPositions(source *mergeSource) {
	var postings Postings
	postings.Reset(source.segment, source.terms.location)
	count := len(m.positions)
	m.positions = postings.AppendRange(m.positions, 0, source.segment.GetPositionCount())
	added := m.positions[count:]
	if !source.hasDeletes {
		for i, delta := 0, source.positionDeltas[0]; i < len(added); i++ {
			added[i] += delta
		}
		return
	}
	for part := range slices.Chunk(added, len(m.documents)) {
		for i, document := range source.segment.FindDocuments(m.documents[:], part) {
			if source.numbers[document] != NoDocument {
				m.positions[count] = part[i] + source.positionDeltas[document]
				count++
			}
		}
	}
	m.positions = m.positions[:count]
}
