package segment

import (
	"cmp"
	"slices"
)

// mergedDocument is a document that remains in a merge.
type mergedDocument struct{ audienceKey, input, document uint32 }

// orderDocuments returns the documents of sources that are not deleted, by audience key and then in their order.
func orderDocuments(inputs []MergeInput, sources []*mergeSource) (documents []mergedDocument, isReordered bool) {
	for i, source := range sources {
		for document, number := range source.numbers {
			next := mergedDocument{input: uint32(i), document: uint32(document)}
			if keys := inputs[i].AudienceKeys; len(keys) > 0 {
				next.audienceKey = keys[document]
			}
			if number != NoDocument {
				documents = append(documents, next)
			}
		}
	}
	compareKeys := func(left, right mergedDocument) int { return cmp.Compare(left.audienceKey, right.audienceKey) }
	if isReordered = !slices.IsSortedFunc(documents, compareKeys); isReordered {
		slices.SortStableFunc(documents, compareKeys)
	}
	return documents, isReordered
}

// positionSorter sorts the output positions of a term in a merge that reorders documents. Those of one audience are
// in order already, so a counting sort by audience suffices.
type positionSorter struct {
	audienceCount int
	// audiences has the rank of the audience key of each position.
	audiences, offsets, sorted []uint32
}

// sortPositions returns positions in increasing order. The result is valid until the next call.
func (s *positionSorter) sortPositions(positions []uint32) []uint32 {
	const audiencesPerComparison = 8
	if len(positions)*audiencesPerComparison < s.audienceCount {
		slices.Sort(positions)
		return positions
	}
	s.offsets, s.sorted = resize(s.offsets, s.audienceCount), resize(s.sorted, len(positions))
	offsets, audiences, sum := s.offsets, s.audiences[:len(positions)], uint32(0)
	clear(offsets)
	for _, audience := range audiences {
		offsets[audience]++
	}
	for audience, count := range offsets {
		offsets[audience], sum = sum, sum+count
	}
	for i, audience := range audiences {
		s.sorted[offsets[audience]] = positions[i]
		offsets[audience]++
	}
	return s.sorted
}
