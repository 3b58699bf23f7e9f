package segment

const (
	// These bound the bytes that are prefetched for one request.
	maxPrefetchedWidths    = 8 * cacheLineSize
	maxPrefetchedPositions = 4 * cacheLineSize
)

// Occurrences are those of a term in one document. The zero value means that there are none.
type Occurrences struct {
	Posting
	Positions Positions
}

// ComputeTermCounts returns the contribution of a document of s to the term's document frequencies. It
// overwrites layout.
func (o *Occurrences) ComputeTermCounts(s *Segment, document uint32, layout *Layout) TermCounts {
	counts := TermCounts{Titles: uint64(min(o.TitleFrequency, 1)), Chunks: uint64(min(o.BodyFrequency, 1))}
	if o.Peak != 0 {
		layout.Reset(s, document)
		counts.Chunks = uint64(len(layout.ComputeChunkFrequencies(&o.Positions)))
	}
	return counts
}

// OccurrenceRequest asks for the occurrences of a term of Segment in Document.
type OccurrenceRequest struct {
	Segment  *Segment
	Term     Term
	Document uint32
	Result   *Occurrences
}

// OccurrenceFinder serves many requests at once. Each is a chain of cache misses through the skip
// table, a block and its positions, so it takes each step for all of them before the next one.
type OccurrenceFinder struct {
	cursor Cursor
	term   Term // of cursor
}

// Release drops f's references to a segment.
func (f *OccurrenceFinder) Release() { f.cursor.Release() }

func (f *OccurrenceFinder) openTerm(request *OccurrenceRequest) *Cursor {
	if f.cursor.segment != request.Segment || f.term != request.Term {
		f.cursor.Reset(request.Segment, request.Term)
		f.term = request.Term
	}
	return &f.cursor
}

// FindOccurrences sets the results of requests, which are cheapest in the order of their documents.
func (f *OccurrenceFinder) FindOccurrences(requests []OccurrenceRequest, prefetcher *Prefetcher) {
	if len(requests) > 1 {
		f.prefetchBlocks(requests, prefetcher)
	}
	for i := range requests {
		request := &requests[i]
		c := f.openTerm(request)
		if c.Seek(request.Document) != request.Document {
			*request.Result = Occurrences{}
			continue
		}
		*request.Result = c.GetOccurrences()
		if array := &c.positions.array; len(requests) > 1 {
			prefetcher.addRange(array.data, int(array.bitOffset>>3), min(c.positions.Count*int(array.width)/8+1, maxPrefetchedPositions))
		}
	}
	prefetcher.LoadAll()
}

func (f *OccurrenceFinder) prefetchBlocks(requests []OccurrenceRequest, prefetcher *Prefetcher) {
	for i := range requests {
		prefetcher.addSkipEntries(f.openTerm(&requests[i]), requests[i].Document)
	}
	prefetcher.LoadAll()
	for i := range requests {
		c, document := f.openTerm(&requests[i]), requests[i].Document
		start := prefetcher.addBlock(c, c.FindBlock(document))
		// The widths of the block's earlier documents give the offset of this one's positions.
		if size := int(document - start); size <= maxPrefetchedWidths {
			prefetcher.addRange(c.segment.documents.positionWidths, int(start), size)
		}
	}
	prefetcher.LoadAll()
}
