package search

// writesPerPendingDocument is the number of writes to a mask that cost as much as probing and
// rejecting one pending document.
const writesPerPendingDocument = 40

// documentFilter applies the filters of Options.
type documentFilter struct {
	options Options
	// The mask is requested once it would have paid for itself, and again each time that the number of
	// documents that were pending without it has doubled.
	unmaskedCount, nextRequestCount int
	mask, maskBuffer                []uint64
	timestamps                      []uint64
}

func (f *documentFilter) reset(options Options) {
	*f = documentFilter{options: options, maskBuffer: f.maskBuffer, timestamps: f.timestamps}
}

// selectPlausible removes the documents that are dead or outside the mask.
func (f *documentFilter) selectPlausible(source *snapshot, documents []pendingDocument) []pendingDocument {
	if f.unmaskedCount += len(documents); f.mask == nil && f.options.MaskAccepted != nil && f.unmaskedCount > f.nextRequestCount {
		f.nextRequestCount = 2 * f.unmaskedCount
		if f.mask = f.options.MaskAccepted(writesPerPendingDocument*f.unmaskedCount, f.maskBuffer); f.mask != nil {
			f.maskBuffer = f.mask
		}
	}
	if mask := f.mask; mask != nil {
		count, ordinals := 0, source.ordinals
		for _, next := range documents {
			if ordinal := ordinals[next.document]; int(ordinal/64) < len(mask) {
				documents[count] = next
				count += int(mask[ordinal/64] >> (ordinal % 64) & 1)
			}
		}
		documents = documents[:count]
	}
	live := documents[:0]
	for _, next := range documents {
		if source.isLive(next.document) {
			live = append(live, next)
		}
	}
	return live
}

// selectAccepted removes the documents that Options.Accept rejects.
func (f *documentFilter) selectAccepted(source *snapshot, documents []pendingDocument) []pendingDocument {
	if f.options.Accept == nil {
		return documents
	}
	f.timestamps = f.timestamps[:0]
	for _, next := range documents {
		f.timestamps = append(f.timestamps, source.segment.GetTextTimestamp(int(next.document)))
	}
	if prefetch := f.options.Prefetch; prefetch != nil {
		for _, next := range documents {
			prefetch(source.ordinals[next.document])
		}
	}
	accepted := documents[:0]
	for i, next := range documents {
		if f.options.Accept(source.ordinals[next.document], f.timestamps[i]) {
			accepted = append(accepted, next)
		}
	}
	return accepted
}
