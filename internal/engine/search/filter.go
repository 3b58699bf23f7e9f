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
	ordinals                     []Ordinal
	verdicts                     []bool
	acceptedCount, rejectedCount int
}

func (f *documentFilter) reset(options Options) {
	*f = documentFilter{options: options, ordinals: f.ordinals, verdicts: f.verdicts}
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

func (f *documentFilter) isAccepted(source *snapshot, document uint32) bool {
	return f.options.Accept == nil || f.options.Accept(source.ordinals[document], source.segment.GetTextTimestamp(int(document)))
}

// isSelective reports whether Options.Accept may reject enough documents to be called before they are scored.
func (f *documentFilter) isSelective() bool {
	return f.acceptedCount < minAcceptedPerRejected*(f.rejectedCount+1)
}

// estimateProposalCount returns the number of documents of which Options.Accept probably accepts acceptedCount.
func (f *documentFilter) estimateProposalCount(acceptedCount int) int {
	return acceptedCount * (f.acceptedCount + f.rejectedCount + 1) / (f.acceptedCount + 1)
}

// checkDocuments reports for each of documents whether it is live and Options.Accept accepts it. The result is valid until the next call.
// Each read has a loop of its own, in which the cache misses overlap.
func (f *documentFilter) checkDocuments(view *View, documents []pendingDocument) []bool {
	f.verdicts, f.ordinals = extendSlice(f.verdicts[:0], len(documents)), extendSlice(f.ordinals[:0], len(documents))
	for i, next := range documents {
		f.ordinals[i] = view.segments[next.sourceIndex].ordinals[next.document]
	}
	for i, next := range documents {
		f.verdicts[i] = view.segments[next.sourceIndex].isLive(next.document)
	}
	for i := 0; i < len(documents) && f.options.Candidates != nil; i++ {
		f.verdicts[i] = f.verdicts[i] && f.options.Candidates.Test(uint(f.ordinals[i]))
	}
	if f.options.Accept == nil {
		return f.verdicts
	}
	count := 0
	for i, next := range documents {
		if f.verdicts[i] {
			f.ordinals[count], count = f.ordinals[i], count+1
			view.sources[next.sourceIndex].PrefetchTextTimestamp(next.document)
		}
	}
	if f.options.Prefetch != nil {
		f.options.Prefetch(f.ordinals[:count])
	}
	ordinals := f.ordinals
	for i, next := range documents {
		if !f.verdicts[i] {
			continue
		} else if f.verdicts[i] = f.options.Accept(ordinals[0], view.sources[next.sourceIndex].GetTextTimestamp(int(next.document))); f.verdicts[i] {
			f.acceptedCount++
		} else {
			f.rejectedCount++
		}
		ordinals = ordinals[1:]
	}
	return f.verdicts
}

// retainFlagged removes the elements of values whose element of flags is false.
func retainFlagged[T any](values []T, flags []bool) []T {
	kept := values[:0]
	for i, value := range values {
		if flags[i] {
			kept = append(kept, value)
		}
	}
	return kept
}
