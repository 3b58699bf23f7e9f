package segment

import (
	"bytes"
	"math"
	"math/bits"
	"slices"
	"sync"

	"github.com/genswitch/genswitch/internal/engine/analysis"
)

// NoDocument is above every document number.
const NoDocument = math.MaxUint32

// A merge of minLentOutputBytes or more writes its postings into the output, which spares a growing buffer and a copy.
// The output of a smaller one stays on the heap, and has no unused capacity.
const minLentOutputBytes = 4 << 20

// MergeInput is a segment and the documents that a merge leaves out of it.
type MergeInput struct {
	Segment *Segment
	Deleted []uint32 // distinct, in any order
	// AudienceKeys is empty or has a key for each document, by which the output is ordered.
	AudienceKeys []uint32
	// Scorer, unless it is nil, replaces the one for which the impacts are computed. The last input decides.
	Scorer *analysis.ScorerConfig
}

// mergeSource is an input of a running merge.
type mergeSource struct {
	segment        *Segment
	numbers        []uint32 // output number of each document, or NoDocument
	positionDeltas []uint32 // by document: its output positions less its input positions
	audiences      []uint32 // by document: the rank of its audience key in the output
	hasDeletes     bool
	terms          termIterator
}

// merger holds the buffers of a merge.
type merger struct {
	writer      writer
	positions   []uint32     // of one term
	documents   [1024]uint32 // of some positions
	layout      Layout
	isReordered bool
	sorter      positionSorter
}

var mergerPool = sync.Pool{New: func() any { return new(merger) }}

// Merge returns a heap-backed segment with the remaining documents of inputs, by audience key and then in order. The inputs
// must have one analyzer and chunker. The result equals the segment that a Builder makes from those documents.
// numbers[i][d] is the new number of document d of input i, or NoDocument. A damaged input causes a *CorruptionError.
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
			sources[i] = m.addInput(input)
			numbers = append(numbers, sources[i].numbers)
		}
		m.copyDocuments(inputs, sources)
		merged, err = m.writer.finish(func() {
			if size := estimateMergedSize(inputs); size >= minLentOutputBytes {
				m.writer.output = make([]byte, size)
				m.writer.lendOutput(m.writer.output)
			}
			m.mergeTerms(sources)
		})
		return err
	})
	if err != nil {
		return nil, nil, err
	}
	m.layout.Release()
	mergerPool.Put(m)
	return merged, numbers, nil
}

// estimateMergedSize returns a size that the output seldom exceeds.
func estimateMergedSize(inputs []MergeInput) (size int) {
	for _, input := range inputs {
		size += input.Segment.GetSize()
	}
	return size + size/32
}

func (m *merger) addInput(input MergeInput) *mergeSource {
	source := &mergeSource{
		segment:        input.Segment,
		numbers:        make([]uint32, input.Segment.GetDocumentCount()),
		positionDeltas: make([]uint32, input.Segment.GetDocumentCount()),
		audiences:      make([]uint32, input.Segment.GetDocumentCount()),
		hasDeletes:     len(input.Deleted) > 0,
		terms:          termIterator{dictionary: &input.Segment.dictionary},
	}
	m.writer.documents.table.schemeParameters = input.Segment.documents.schemeParameters
	if input.Scorer != nil {
		m.writer.documents.table.setScorer(input.Scorer)
	}
	for _, document := range input.Deleted {
		source.numbers[document] = NoDocument
	}
	return source
}

func (m *merger) copyDocuments(inputs []MergeInput, sources []*mergeSource) {
	var documents []mergedDocument
	documents, m.isReordered = orderDocuments(inputs, sources)
	m.sorter.audienceCount = 1
	for number, next := range documents {
		if number > 0 && next.audienceKey != documents[number-1].audienceKey {
			m.sorter.audienceCount++
		}
		source := sources[next.input]
		source.numbers[next.document], source.audiences[next.document] = uint32(number), uint32(m.sorter.audienceCount-1)
		source.positionDeltas[next.document] = m.writer.documents.copyDocument(source.segment, int(next.document), &m.layout)
	}
}

// mergeTerms scans all sources for each term, which is faster than a heap for the 16 or fewer
// inputs of a tiered merge.
func (m *merger) mergeTerms(sources []*mergeSource) {
	sources = slices.DeleteFunc(sources, func(source *mergeSource) bool { return !source.terms.advance() })
	lowest, prefixes := make([]int, len(sources)), make([]uint64, len(sources))
	for i, source := range sources {
		prefixes[i] = source.terms.prefix
	}
	for len(sources) > 0 {
		lowest = findLowestTerm(sources, prefixes, lowest[:len(sources)])
		m.positions = m.positions[:0]
		for _, index := range lowest {
			m.copyPositions(sources[index])
		}
		if positions := m.positions; len(positions) > 0 {
			if m.isReordered {
				positions = m.sorter.sortPositions(positions)
			}
			m.writer.addTerm(sources[lowest[0]].terms.getTerm(), positions)
		}
		for _, index := range slices.Backward(lowest) {
			if terms := &sources[index].terms; terms.advance() {
				prefixes[index] = terms.prefix
			} else {
				sources, prefixes = slices.Delete(sources, index, index+1), slices.Delete(prefixes, index, index+1)
			}
		}
	}
}

// findLowestTerm returns the indexes of the sources whose current term is the lowest, in buffer. prefixes has those of the terms.
func findLowestTerm(sources []*mergeSource, prefixes []uint64, buffer []int) []int {
	lowestPrefix, count := slices.Min(prefixes), 0
	for index, prefix := range prefixes {
		// No branch depends on which sources have the prefix.
		_, isAbove := bits.Sub64(lowestPrefix, prefix, 0)
		buffer[count], count = index, count+1-int(isAbove)
	}
	lowest := buffer[:1]
	for _, index := range buffer[1:count] {
		if order := bytes.Compare(sources[index].terms.getTerm(), sources[lowest[0]].terms.getTerm()); order < 0 {
			lowest = append(lowest[:0], index)
		} else if order == 0 {
			lowest = append(lowest, index)
		}
	}
	return lowest
}

// copyPositions appends the remaining positions of the source's current term to m.positions.
func (m *merger) copyPositions(source *mergeSource) {
	count := len(m.positions)
	if position, isSingle := source.segment.readSinglePosition(source.terms.location); isSingle {
		m.positions = append(m.positions, position)
	} else {
		var postings Postings
		postings.ReadHeader(source.segment, source.terms.location)
		m.positions = postings.AppendRange(m.positions, 0, source.segment.GetPositionCount())
	}
	added := m.positions[count:]
	if !source.hasDeletes && !m.isReordered {
		for i, delta := 0, source.positionDeltas[0]; i < len(added); i++ {
			added[i] += delta
		}
		return
	}
	m.sorter.audiences = resize(m.sorter.audiences, len(m.positions))
	for part := range slices.Chunk(added, len(m.documents)) {
		for i, document := range source.segment.FindDocuments(m.documents[:], part) {
			if source.numbers[document] != NoDocument {
				m.positions[count], m.sorter.audiences[count] = part[i]+source.positionDeltas[document], source.audiences[document]
				count++
			}
		}
	}
	m.positions = m.positions[:count]
}
