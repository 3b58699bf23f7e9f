package search

import (
	"math/bits"
	"slices"
)

// writesPerPendingDocument is the number of writes to a mask that cost as much as probing and
// rejecting one pending document.
const writesPerPendingDocument = 40

// minAcceptedPerRejected is the ratio from which scoring the rejected documents costs less than filtering
// those that miss the page.
const minAcceptedPerRejected = 3

// documentFilter applies the filters of Options.
type documentFilter struct {
	options Options
	// The mask is requested once it would have paid for itself, and again each time that the number of
	// documents that were pending without it has doubled.
	unmaskedCount, nextRequestCount int
	mask, maskBuffer                []uint64
	timestamps                      []uint64
	ordinals                        []Ordinal
	acceptedCount, rejectedCount    int
}

func (f *documentFilter) reset(options Options) {
	*f = documentFilter{options: options, maskBuffer: f.maskBuffer, timestamps: f.timestamps, ordinals: f.ordinals}
}

// getMask returns nil, or the mask of ordinals if it pays for documentCount more documents.
func (f *documentFilter) getMask(documentCount int) []uint64 {
	if f.unmaskedCount += documentCount; f.mask == nil && f.options.MaskAccepted != nil && f.unmaskedCount > f.nextRequestCount {
		f.nextRequestCount = 2 * f.unmaskedCount
		if f.mask = f.options.MaskAccepted(writesPerPendingDocument*f.unmaskedCount, f.maskBuffer); f.mask != nil {
			f.maskBuffer = f.mask
		}
	}
	return f.mask
}

// removeImplausible removes the documents that are dead or outside the mask.
func (f *documentFilter) removeImplausible(source *snapshot, documents documentSet) {
	for _, document := range source.deleted {
		documents.removeDocument(document)
	}
	if mask := f.getMask(documents.countDocuments()); mask != nil {
		for i, word := range documents {
			var plausible uint64
			for ordinals := source.ordinals[64*i:]; word != 0; word &= word - 1 {
				if ordinal := ordinals[bits.TrailingZeros64(word)]; int(ordinal/64) < len(mask) {
					plausible |= word & -word & -(mask[ordinal/64] >> (ordinal % 64) & 1)
				}
			}
			documents[i] = plausible
		}
	}
}

// ruleOutImplausible sets the sum of each document from first on that is outside the mask to ruledOut.
func (f *documentFilter) ruleOutImplausible(source *snapshot, first uint32, sums []float32) {
	if mask := documentSet(f.getMask(len(sums))); mask != nil {
		deltas := [...]float32{float32(ruledOut), 0}
		for i, ordinal := range source.ordinals[first:][:len(sums)] {
			if int(ordinal/64) < len(mask) {
				sums[i] += deltas[mask.getBit(uint32(ordinal))]
			}
		}
	}
}

// isPlausible reports whether document is inside the mask.
func (f *documentFilter) isPlausible(source *snapshot, document uint32) bool {
	mask := documentSet(f.getMask(1))
	return mask == nil || int(source.ordinals[document]/64) < len(mask) && mask.getBit(uint32(source.ordinals[document])) != 0
}

// announceDocuments precedes the calls of isAccepted for documents.
func (f *documentFilter) announceDocuments(source *snapshot, documents []uint32) {
	if f.options.Prefetch != nil {
		f.ordinals = f.ordinals[:0]
		for _, document := range documents {
			f.ordinals = append(f.ordinals, source.ordinals[document])
		}
		f.options.Prefetch(f.ordinals)
	}
}

func (f *documentFilter) removeRejected(source *snapshot, documents []uint32) []uint32 {
	if f.options.Accept == nil {
		return documents
	}
	// In a loop of their own, the cache misses overlap.
	f.timestamps = extendSlice(f.timestamps, len(documents))
	for i, document := range documents {
		f.timestamps[i] = source.segment.GetTextTimestamp(int(document))
	}
	accepted := documents[:0]
	for i, document := range documents {
		if f.options.Accept(source.ordinals[document], f.timestamps[i]) {
			accepted = append(accepted, document)
		}
	}
	return accepted
}

func (f *documentFilter) isAccepted(source *snapshot, document uint32) bool {
	return f.options.Accept == nil || f.options.Accept(source.ordinals[document], source.segment.GetTextTimestamp(int(document)))
}

// selectPlausible removes the documents that are outside the mask.
func (f *documentFilter) selectPlausible(source *snapshot, documents []pendingDocument) []pendingDocument {
	if mask := f.getMask(len(documents)); mask != nil {
		// The first loop's cache misses overlap, which they would not across the stores of the second.
		f.ordinals = slices.Grow(f.ordinals[:0], len(documents))[:len(documents)]
		count, ordinals := 0, f.ordinals
		for i, next := range documents {
			ordinals[i] = source.ordinals[next.document]
		}
		for i, ordinal := range ordinals {
			if int(ordinal/64) < len(mask) {
				documents[count] = documents[i]
				count += int(mask[ordinal/64] >> (ordinal % 64) & 1)
			}
		}
		documents = documents[:count]
	}
	return documents
}

// isSelective reports whether Options.Accept may reject enough documents to be called before they are scored.
func (f *documentFilter) isSelective() bool {
	return f.acceptedCount < minAcceptedPerRejected*(f.rejectedCount+1)
}

// selectAccepted removes the documents that are dead or that Options.Accept rejects.
func (f *documentFilter) selectAccepted(documents []*evaluation) []*evaluation {
	documents = slices.DeleteFunc(documents, func(next *evaluation) bool { return !next.source.isLive(next.document) })
	if f.options.Accept == nil {
		return documents
	}
	f.timestamps, f.ordinals = f.timestamps[:0], f.ordinals[:0]
	for _, next := range documents {
		f.timestamps = append(f.timestamps, next.source.segment.GetTextTimestamp(int(next.document)))
		f.ordinals = append(f.ordinals, next.source.ordinals[next.document])
	}
	if f.options.Prefetch != nil {
		f.options.Prefetch(f.ordinals)
	}
	accepted := documents[:0]
	for i, next := range documents {
		if f.options.Accept(f.ordinals[i], f.timestamps[i]) {
			accepted = append(accepted, next)
		}
	}
	f.acceptedCount += len(accepted)
	f.rejectedCount += len(documents) - len(accepted)
	return accepted
}
