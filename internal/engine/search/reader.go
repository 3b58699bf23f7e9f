package search

import (
	"iter"

	"github.com/genswitch/genswitch/internal/engine/segment"
)

const (
	// positionsPerSeek is the number of positions that can be decoded for the cost of finding one document in a list.
	positionsPerSeek = 32
	// A list of more than maxDecodedCount positions is decoded in ranges of about rangePositionCount.
	maxDecodedCount    = 1 << 14
	rangePositionCount = 1 << 20
)

// listRanges cuts the documents from first to end into ranges of at most maxPositionCount positions or of one document.
func listRanges(s *segment.Segment, first, end, maxPositionCount uint32) iter.Seq2[uint32, uint32] {
	return func(yield func(uint32, uint32) bool) {
		for first < end {
			count := end - first
			for count > 1 && s.GetStart(first+count)-s.GetStart(first) > maxPositionCount {
				count /= 2
			}
			if !yield(first, first+count) {
				return
			}
			first += count
		}
	}
}

// positionRequest asks for the positions of a term in one document.
type positionRequest struct {
	segment    *segment.Segment
	list       *segment.PositionList
	document   uint32
	start, end uint32 // set by prefetchRequests
	index      int    // for the caller
}

// positionReader holds the buffers for reading position lists.
type positionReader struct {
	prefetcher           segment.Prefetcher
	intersector          segment.Intersector
	rangeReader          segment.RangeReader
	requests             []positionRequest
	positions, documents []uint32
	ranges, scanned      []uint32 // of probePositions
	readable             []uint32 // limits, of visitReadable
}

// prefetchRequests prepares reading r.requests. Each is a chain of cache misses, so it takes each step for
// all of them before the next one. The caller passes them to finishRequests afterwards.
func (r *positionReader) prefetchRequests() []positionRequest {
	requests := r.requests
	for i := range requests {
		next := &requests[i]
		next.start, next.end = next.segment.GetStart(next.document), next.segment.GetStart(next.document+1)
	}
	return r.prefetchLists()
}

// prefetchLists is prefetchRequests for requests whose start and end are set.
func (r *positionReader) prefetchLists() []positionRequest {
	requests := r.requests
	for i := range requests {
		r.prefetcher.AddSample(requests[i].list, requests[i].start)
	}
	r.prefetcher.LoadAll()
	for i := range requests {
		requests[i].list.PrefetchRange(requests[i].start, requests[i].end)
	}
	return requests
}

// findRanges returns the first position and the end of each of increasing documents of s.
func (r *positionReader) findRanges(s *segment.Segment, documents []uint32) []uint32 {
	r.ranges = extendSlice(r.ranges[:0], 2*len(documents))
	for i, document := range documents {
		r.ranges[2*i], r.ranges[2*i+1] = document, document+1
	}
	s.FindStarts(r.ranges)
	return r.ranges
}

func (r *positionReader) finishRequests() {
	clear(r.requests)
	r.requests = r.requests[:0]
}

// visitParts visits all positions of list, in parts that hold whole documents. visit may overwrite a part.
func (r *positionReader) visitParts(s *segment.Segment, list *segment.PositionList, visit func(positions []uint32) error) error {
	if list.GetCount() <= maxDecodedCount {
		r.positions = list.AppendRange(r.positions[:0], 0, s.GetPositionCount())
		return visit(r.positions)
	}
	for first, end := range listRanges(s, 0, uint32(s.GetDocumentCount()), rangePositionCount) {
		r.positions = list.AppendRange(r.positions[:0], s.GetStart(first), s.GetStart(end))
		if err := visit(r.positions); err != nil {
			return err
		}
	}
	return nil
}

// visitByDocument visits each document that has some of the increasing positions, with those. If loadsRows, it
// prefetches what a segment.Layout reads.
func (r *positionReader) visitByDocument(s *segment.Segment, positions []uint32, loadsRows bool, visit func(uint32, []uint32)) {
	r.documents = s.FindDocuments(r.documents, positions)
	documents := r.documents
	if loadsRows {
		r.prefetcher.LoadRows(s, documents)
	}
	for start, end := 0, 1; start < len(documents); start, end = end, end+1 {
		for end < len(documents) && documents[end] == documents[start] {
			end++
		}
		visit(documents[start], positions[start:end])
	}
}

// selectPresent adds offset to each of the increasing positions, and removes those that list then lacks.
func (r *positionReader) selectPresent(s *segment.Segment, list *segment.PositionList, positions []uint32, offset uint32) []uint32 {
	for i := range positions {
		positions[i] += offset
	}
	for len(positions) > 0 && positions[len(positions)-1] >= s.GetPositionCount() {
		positions = positions[:len(positions)-1]
	}
	for len(positions) > 0 && positions[0] >= s.GetPositionCount() {
		positions = positions[1:]
	}
	return r.intersector.SelectPresent(list, positions)
}
