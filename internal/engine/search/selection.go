package search

import (
	"slices"

	"github.com/genswitch/genswitch/internal/engine/segment"
)

// selection is a set of documents in which posting lists are read, with the other forms of it that have paid off.
type selection struct {
	documents documentSet
	count     int
	list      []uint32           // empty until it is needed
	granules  segment.GranuleSet // likewise
	// decodedCount is the number of positions that have been decoded for this set.
	decodedCount int
}

// reset retains documents, which must not gain elements.
func (c *selection) reset(documents documentSet) {
	*c = selection{documents: documents, count: documents.CountBits(), list: c.list[:0], granules: c.granules[:0]}
}

// visitSelected visits the documents of s.selection that have a term, in increasing order.
func (s *matcher) visitSelected(postings *segment.Postings, visit func(document uint32, positions []uint32)) error {
	c, source := &s.selection, s.source.segment
	if c.isSeekingCheaper(postings) {
		if len(c.list) == 0 {
			c.list = slices.AppendSeq(c.list, c.documents.ListBits)
		}
		s.reader.visitDocuments(source, &postings.PositionList, c.list, visit)
		return s.lookup.AddWork(c.count * positionsPerSeek)
	}
	return s.decodeSelected(postings, func(positions []uint32) {
		s.reader.visitByDocument(source, positions, s.query.ScoredPrefixCount > 0, func(document uint32, positions []uint32) {
			if c.documents.GetBit(document) != 0 {
				visit(document, positions)
			}
		})
	})
}

func (c *selection) isSeekingCheaper(postings *segment.Postings) bool {
	return c.count*positionsPerSeek < postings.GetCount()
}

// decodeSelected visits increasing positions of a term, which include those in the documents of s.selection.
func (s *matcher) decodeSelected(postings *segment.Postings, visit func(positions []uint32)) error {
	c, source := &s.selection, s.source.segment
	if c.decodedCount += postings.GetCount(); len(c.granules) == 0 && 4*c.count < min(source.GetDocumentCount(), c.decodedCount) {
		c.granules.Reset(source)
		for document := range c.documents.ListBits {
			c.granules.AddDocument(source, document)
		}
	}
	return s.reader.visitParts(source, &postings.PositionList, func(positions []uint32) error {
		positionCount := len(positions)
		if len(c.granules) > 0 {
			positions = c.granules.SelectPositions(source, positions)
		}
		visit(positions)
		return s.lookup.AddWork(positionCount)
	})
}

// visitReadable is positionReader.visitParts for s.source, except that it may omit the documents outside the mask.
func (s *matcher) visitReadable(list *segment.PositionList, visit func(positions []uint32) error) error {
	r, source := &s.reader, s.source.segment
	maxPositionCount := uint32(min(uint64(source.GetPositionCount())*maxDecodedCount/uint64(list.GetCount()), 8*rangePositionCount))
	if list.GetCount() <= maxDecodedCount {
		maxPositionCount = segment.NoPosition
	}
	r.readable = r.readable[:0]
	for _, readable := range s.listReadableRanges(list.GetCount(), positionsPerSeek) {
		if maxPositionCount == segment.NoPosition {
			r.readable = append(r.readable, readable.first, readable.end)
			continue
		}
		for first, end := range listRanges(source, readable.first, readable.end, maxPositionCount) {
			r.readable = append(r.readable, first, end)
		}
	}
	source.FindStarts(r.readable)
	for limits := r.readable; len(limits) > 0; {
		var count int
		r.positions, count = r.rangeReader.AppendRanges(list, r.positions[:0], limits[:min(len(limits), 2*maxBatchSize)], maxDecodedCount/4)
		if err := visit(r.positions); err != nil {
			return err
		}
		limits = limits[2*count:]
	}
	return nil
}

// visitDocuments visits those of documents that have positions in list.
func (r *positionReader) visitDocuments(s *segment.Segment, list *segment.PositionList, documents []uint32, visit func(uint32, []uint32)) {
	for batch := range slices.Chunk(documents, maxBatchSize) {
		for _, document := range batch {
			r.requests = append(r.requests, positionRequest{segment: s, list: list, document: document})
			r.prefetcher.AddRow(s, document)
		}
		for _, request := range r.prefetchRequests() {
			if r.positions = list.AppendRange(r.positions[:0], request.start, request.end); len(r.positions) > 0 {
				visit(request.document, r.positions)
			}
		}
		r.finishRequests()
	}
}
