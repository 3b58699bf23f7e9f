package search

import "slices"

// minAcceptedPerRejected is the ratio from which scoring the rejected documents costs less than filtering
// those that miss the page.
const minAcceptedPerRejected = 3

// Options.ListCandidates costs as much as rejecting minRejectedCount documents, and one more for every listedDocumentsPerRejection.
const minRejectedCount, listedDocumentsPerRejection = 256, 48

// documentFilter applies the filters of Options.
type documentFilter struct {
	options                      Options
	timestamps                   []uint64
	ordinals                     []Ordinal
	acceptedCount, rejectedCount int
}

func (f *documentFilter) reset(options Options) {
	*f = documentFilter{options: options, timestamps: f.timestamps, ordinals: f.ordinals}
}

func (f *documentFilter) prefetchOrdinals() {
	if f.options.Prefetch != nil {
		f.options.Prefetch(f.ordinals)
	}
}

// listCandidatesIfDue calls listCandidates once the rejected documents have cost as much as that does.
func (f *documentFilter) listCandidatesIfDue(view *View) error {
	if f.rejectedCount <= minRejectedCount+int(view.counts.Documents)/listedDocumentsPerRejection {
		return nil
	}
	return f.listCandidates()
}

// listCandidates sets Options.Candidates, if the caller can supply them.
func (f *documentFilter) listCandidates() (err error) {
	if f.options.Candidates == nil && f.options.ListCandidates != nil {
		f.options.Candidates, err = f.options.ListCandidates()
	}
	return err
}

func (f *documentFilter) isCandidate(source *snapshot, document uint32) bool {
	return f.options.Candidates == nil || f.options.Candidates.Test(uint(source.ordinals[document]))
}

// selectCandidates removes the documents that are outside Options.Candidates.
func (s *planner) selectCandidates(documents []pendingDocument) []pendingDocument {
	return slices.DeleteFunc(documents, func(next pendingDocument) bool {
		return !s.filter.isCandidate(&s.lookup.view.segments[next.sourceIndex], next.document)
	})
}

func (f *documentFilter) removeRejected(source *snapshot, documents []uint32) []uint32 {
	if f.options.Accept == nil {
		return documents
	}
	f.ordinals = f.ordinals[:0]
	for _, document := range documents {
		f.ordinals = append(f.ordinals, source.ordinals[document])
	}
	f.prefetchOrdinals()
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

// isSelective reports whether Options.Accept may reject enough documents to be called before they are scored.
func (f *documentFilter) isSelective() bool {
	return f.acceptedCount < minAcceptedPerRejected*(f.rejectedCount+1)
}

// selectAccepted removes the documents that are dead or that Options.Accept rejects.
func (f *documentFilter) selectAccepted(documents []*evaluation) []*evaluation {
	documents = slices.DeleteFunc(documents, func(next *evaluation) bool {
		return !f.isCandidate(next.source, next.document) || !next.source.isLive(next.document)
	})
	if f.options.Accept == nil {
		return documents
	}
	f.timestamps, f.ordinals = f.timestamps[:0], f.ordinals[:0]
	for _, next := range documents {
		f.timestamps = append(f.timestamps, next.source.segment.GetTextTimestamp(int(next.document)))
		f.ordinals = append(f.ordinals, next.source.ordinals[next.document])
	}
	f.prefetchOrdinals()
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
