package search

import (
	"slices"

	"github.com/genswitch/genswitch/internal/engine/occurrence"
	"github.com/genswitch/genswitch/internal/engine/queryplan"
	"github.com/genswitch/genswitch/internal/engine/segment"
)

// completedSearch holds the buffers for finding a sequence that ends with a prefix.
type completedSearch struct {
	// starts has the increasing positions at which the sequence's complete tokens occur, in the documents of owners.
	starts []uint32
	owners documentSet
	// ends is parallel to starts. Unless it is empty, the completion must start at one of these parts of a repetitive token.
	ends []occurrence.OrdinalSet
}

// visitCompleted calls visit for each occurrence of alternative, which has a prefix, in documents of s.source. It finds
// the complete tokens of many documents first, so it decodes them once however many completions there are.
func (s *matcher) visitCompleted(alternative *queryplan.Sequence, documents documentSet, visit func(document, start uint32)) error {
	if len(alternative.Tokens) == 0 {
		return s.joinCompletions(alternative, documents, visit)
	}
	c := &s.completed
	s.batch = slices.AppendSeq(s.batch[:0], documents.ListBits)
	for pending := s.listCandidates(s.batch, alternative); len(pending) > 0; {
		c.owners.ResetEmpty(s.source.segment.GetDocumentCount())
		for c.starts, c.ends = c.starts[:0], c.ends[:0]; len(pending) > 0 && len(c.starts) < maxBatchPositions; {
			pending = pending[s.evaluator.startBatch(pending):]
			if err := s.collectStarts(alternative); err != nil {
				return err
			}
		}
		if err := s.joinCompletions(alternative, c.owners, visit); err != nil {
			return err
		}
	}
	return nil
}

// collectStarts adds the occurrences of the complete tokens of alternative in the evaluator's batch to s.completed.
func (s *matcher) collectStarts(alternative *queryplan.Sequence) error {
	c, e := &s.completed, &s.evaluator
	for i, next := range e.remaining {
		base, err := e.findStarts(alternative, e.remaining[i:])
		if err != nil {
			return err
		}
		for start := range e.finder.Starts.ListBits {
			c.starts, c.ends = append(c.starts, base+start), append(c.ends, 0)
			c.owners.AddBit(next.document)
		}
		for _, token := range e.finder.Repetitive {
			if index, isStart := slices.BinarySearch(c.starts, base+token.Position); isStart && alternative.LastOffset == 0 {
				c.ends[index] = token.Ends
			}
		}
	}
	return nil
}

// joinCompletions is visitCompleted for documents whose starts, if alternative has complete tokens, are in s.completed.
func (s *matcher) joinCompletions(alternative *queryplan.Sequence, documents documentSet, visit func(document, start uint32)) error {
	source, completion := s.source.segment, &s.postings[s.query.CompletionTerm]
	var identifiers *segment.Postings // which the completions must not be in
	isInIdentifier := func(position uint32) bool {
		return identifiers != nil && identifiers.HasPositionIn(position, position+1)
	}
	var firstPart occurrence.OrdinalSet // of the completions, if they are markers with an ordinal
	isStart := func(start uint32) bool {
		if len(alternative.Tokens) == 0 {
			return true
		}
		index, exists := slices.BinarySearch(s.completed.starts, start)
		return exists && (s.completed.ends[index] == firstPart || s.completed.ends[index]&firstPart != 0)
	}
	visitPositions := func(document uint32, positions []uint32) {
		titleStart, bodyStart := source.GetStart(document), s.evaluator.loadLayout(source, document).BodyStart
		for _, position := range s.lookup.removeHidden(s.source, document, positions) {
			start, fieldStart := position-alternative.LastOffset, titleStart
			if position >= bodyStart {
				if fieldStart = bodyStart; alternative.IsTitleOnly {
					return
				}
			}
			if position-fieldStart >= alternative.LastOffset && isStart(start) && !isInIdentifier(position) {
				visit(document, start)
			}
		}
	}
	if s.selection.reset(documents); s.selection.count == 0 {
		return nil
	}
	joinPrefix := func(prefix queryplan.Prefix) error {
		return s.reader.visitCompletions(source, qualifyPrefix(s.lookup.namespace, prefix), 0, completion, func() error { return s.visitSelected(completion, visitPositions) })
	}
	if alternative.MarkedPrefix != nil && s.postings[alternative.IdentifierTerm].GetCount() > 0 {
		if err := joinPrefix(*alternative.MarkedPrefix); err != nil {
			return err
		}
		identifiers = &s.postings[alternative.IdentifierTerm]
	}
	prefix := s.lookup.getPlainPrefix(alternative.Prefix)
	if err := joinPrefix(prefix); err != nil || len(alternative.Parts) == 0 {
		return err
	}
	var allEnds occurrence.OrdinalSet
	for _, ends := range s.completed.ends {
		allEnds |= ends
	}
	for ordinal := range allEnds.ListTermOrdinals {
		firstPart = occurrence.GetFirstPart(ordinal)
		if err := joinPrefix(prefix.MarkPrefix(ordinal)); err != nil {
			return err
		}
	}
	return nil
}
