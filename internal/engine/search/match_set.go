package search

import (
	"cmp"
	"math"
	"slices"

	"github.com/genswitch/genswitch/internal/engine/queryplan"
	"github.com/genswitch/genswitch/internal/engine/segment"
)

// matchSet applies clauses to all documents of a segment, one posting list at a time. Its memory depends
// only on the numbers of documents and of repeated sequences.
type matchSet struct {
	documents documentSet

	// unmatched are the documents without the alternatives so far, and candidates those that may have the current one.
	unmatched, candidates documentSet
	marked                documentSet // of markSelected
	postings              []uint32
	wordCounts            []uint16 // by document
	// verifiedPhrase, unless nil, is a required phrase that computeMatches has found in each of documents.
	verifiedPhrase *queryplan.Sequence
	repeated       repeatedMatches
}

// matcher finds the documents of the planner's current segment that satisfy clauses, whatever their scores.
type matcher struct {
	planner
	evaluator    evaluator
	matches      matchSet
	completed    completedSearch
	selection    selection
	batch        []uint32          // of visitCompleted
	plausible    []pendingDocument // of removeRejected
	phraseTokens []queryplan.Token
	unbounded    []pendingDocument
	undecided    []pendingDocument // of selectByFilter
	isSelected   []bool            // likewise
}

// computeMatches sets s.matches to the documents of s.source that have the required terms and words, and
// satisfy the selected clauses.
func (s *matcher) computeMatches(isSelected func(*queryplan.Clause) bool) error {
	s.resetMatches()
	s.matches.verifiedPhrase = nil
	return cmp.Or(s.applyRequiredTerms(), s.applyClauses(isSelected), s.applyMinWordCount())
}

// resetMatches sets s.matches to the documents of s.source that may be accepted.
func (s *matcher) resetMatches() {
	documents, documentCount := &s.matches.documents, s.source.segment.GetDocumentCount()
	switch {
	case len(s.listed) > 0:
		documents.ResetEmpty(documentCount)
	case s.getMask(documentCount/8) != nil:
		documents.CopyFrom(s.mask)
	default:
		documents.ResetFull(documentCount)
	}
	for _, document := range s.listed {
		documents.AddBit(document)
	}
}

// applyRequiredTerms leaves the documents with every required term in s.matches.
func (s *matcher) applyRequiredTerms() error {
	for _, list := range s.lists {
		if !list.isRequired || s.matches.documents.IsEmpty() {
			break
		}
		var err error
		if phrase := s.findRequiredPhrase(list.term.index); list == s.lists[0] && phrase != nil && len(s.listed) == 0 {
			err = s.setPhraseCandidates(list, phrase)
		} else {
			err = s.intersectPostings(s.matches.documents, list.Postings)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// setPhraseCandidates sets s.matches to the documents that may contain phrase, which has the term of list.
func (s *matcher) setPhraseCandidates(list *termList, phrase *queryplan.Sequence) error {
	m, source := &s.matches, s.source.segment
	if clear(m.documents); len(phrase.Parts)+len(phrase.Markers) == 0 && !phrase.HasPrefix() && !phrase.IsTitleOnly {
		m.verifiedPhrase = phrase
	}
	return s.visitReadable(&list.PositionList, func(positions []uint32) error {
		positions, offset := s.selectPhrasePositions(s.sourceIndex, s.orderPhrase(phrase, s.sourceIndex), list.term.index, positions)
		s.reader.visitByDocument(source, positions, m.verifiedPhrase != nil, func(document uint32, positions []uint32) {
			if positions = s.lookup.removeHidden(s.source, document, positions); len(positions) > 0 &&
				(m.verifiedPhrase == nil || s.isWithinField(document, positions, offset, phrase.LastOffset-offset)) {
				m.documents.AddBit(document)
			}
		})
		return s.lookup.CheckpointError
	})
}

// isWithinField reports whether the title or the body of a document has countBefore positions before one of positions, and countAfter after it.
func (s *matcher) isWithinField(document uint32, positions []uint32, countBefore, countAfter uint32) bool {
	source := s.source.segment
	bodyStart := s.evaluator.loadLayout(source, document).BodyStart
	return slices.ContainsFunc(positions, func(position uint32) bool {
		if position < bodyStart {
			return position >= source.GetStart(document)+countBefore && position+countAfter < bodyStart
		}
		return position >= bodyStart+countBefore && position+countAfter < source.GetStart(document+1)
	})
}

// applyClauses leaves the documents in s.matches that satisfy the selected clauses. It must follow applyRequiredTerms.
func (s *matcher) applyClauses(isSelected func(*queryplan.Clause) bool) error {
	s.matches.repeated.reset(s.query, s.matches.documents)
	for i := range s.query.Clauses {
		c := &s.query.Clauses[i]
		if c.IsImplied && len(c.Alternatives) == 1 && !c.NeedsMatchSet() || !isSelected(c) {
			continue
		}
		if err := s.applyClause(c); err != nil {
			return err
		}
	}
	return nil
}

// applyClause leaves the documents in s.matches that satisfy c.
func (s *matcher) applyClause(c *queryplan.Clause) error {
	m, err := &s.matches, s.findUnmatched(c)
	if c.IsExcluded {
		m.documents, m.unmatched = m.unmatched, m.documents
	} else {
		m.documents.RemoveAll(m.unmatched)
	}
	return err
}

// applyMinWordCount leaves the documents with Plan.MinWordCount words in s.matches.
func (s *matcher) applyMinWordCount() error {
	m, q := &s.matches, s.query
	if q.MinWordCount == 0 {
		return nil
	}
	m.wordCounts = resetSlice(m.wordCounts, s.source.segment.GetDocumentCount())
	for i := range q.Words {
		if err := s.findUnmatched(&q.Words[i]); err != nil {
			return err
		}
		m.candidates.CopyFrom(m.documents)
		m.candidates.RemoveAll(m.unmatched)
		for document := range m.candidates.ListBits {
			m.wordCounts[document]++
		}
	}
	for document := range m.documents.ListBits {
		if int(m.wordCounts[document]) < q.MinWordCount {
			m.documents.RemoveBit(document)
		}
	}
	return nil
}

// findUnmatched sets s.matches.unmatched to the documents of s.matches without any alternative or conjunction of c.
func (s *matcher) findUnmatched(c *queryplan.Clause) error {
	m := &s.matches
	m.unmatched.CopyFrom(m.documents)
	for i := 0; s.lookup.appliedOverlay != nil && i < len(c.Alternatives); i++ {
		s.lookup.Work += s.lookup.appliedOverlay.removeMatched(s.sourceIndex, &c.Alternatives[i], m.unmatched)
	}
	for i := 0; i < len(c.Alternatives) && !m.unmatched.IsEmpty(); i++ {
		removeMatched := s.removeMatched
		if c.Alternatives[i].RepeatedNumber > 0 {
			removeMatched = s.removeRepeated
		}
		if err := removeMatched(&c.Alternatives[i]); err != nil {
			return err
		}
	}
	if len(c.Conjunctions) == 0 {
		return nil
	}
	documents, unmatched := slices.Clone(m.documents), slices.Clone(m.unmatched)
	for _, conjunction := range c.Conjunctions {
		m.documents.CopyFrom(unmatched)
		for i := 0; i < len(conjunction) && !m.documents.IsEmpty(); i++ {
			if err := cmp.Or(s.applyClause(&conjunction[i]), s.lookup.AddWork(len(documents))); err != nil {
				return err
			}
		}
		unmatched.RemoveAll(m.documents)
	}
	m.documents, m.unmatched = documents, unmatched
	return nil
}

// hasAllTerms reports whether s.source has each term that alternative needs.
func (s *matcher) hasAllTerms(alternative *queryplan.Sequence) bool {
	for term := range alternative.ListTerms {
		if s.postings[term].GetCount() == 0 {
			return false
		}
	}
	return true
}

// removeMatched removes the documents that contain alternative from s.matches.unmatched.
func (s *matcher) removeMatched(alternative *queryplan.Sequence) error {
	if !s.hasAllTerms(alternative) {
		return nil
	}
	m := &s.matches
	m.candidates.CopyFrom(m.unmatched)
	for term := range alternative.ListTerms {
		if s.terms[term].IsRequired {
			continue
		}
		if err := s.intersectPostings(m.candidates, &s.postings[term]); err != nil || m.candidates.IsEmpty() {
			return err
		}
	}
	if alternative.HasPrefix() {
		return s.removeCompleted(alternative)
	}
	if !alternative.IsConstrained() {
		m.unmatched.RemoveAll(m.candidates)
		return nil
	}
	m.postings = slices.AppendSeq(m.postings[:0], m.candidates.ListBits)
	return s.removeVerified(alternative, m.postings)
}

// removeCompleted is removeMatched for the candidates of an alternative with a prefix.
func (s *matcher) removeCompleted(alternative *queryplan.Sequence) error {
	m, completion := &s.matches, &s.postings[s.query.CompletionTerm]
	if alternative.IsConstrained() {
		return s.visitCompleted(alternative, m.candidates, func(document, _ uint32) { m.unmatched.RemoveBit(document) })
	}
	s.selection.reset(m.candidates)
	m.marked.ResetEmpty(len(s.source.ordinals))
	err := s.reader.visitCompletions(s.source.segment, s.query.Prefixes[alternative.Prefix], 0, completion, func() error { return s.markSelected(completion) })
	m.marked.RetainAll(m.candidates)
	err = cmp.Or(err, s.removeHiddenCompletions(m.marked, alternative))
	m.unmatched.RemoveAll(m.marked)
	return err
}

// removeVerified is removeMatched for increasing documents that have all terms of alternative, which has no prefix.
func (s *matcher) removeVerified(alternative *queryplan.Sequence, documents []uint32) error {
	m, e := &s.matches, &s.evaluator
	for range e.listBatches(s.listCandidates(documents, alternative)) {
		matched, err := e.findSequence(alternative, e.remaining)
		if err != nil {
			return err
		}
		for _, next := range matched {
			m.unmatched.RemoveBit(next.document)
		}
	}
	return nil
}

// markSelected adds the documents of s.selection that have a term to s.matches.marked. It may add other documents with the term too.
func (s *matcher) markSelected(postings *segment.Postings) error {
	r, marked := &s.reader, s.matches.marked
	switch {
	case postings.Levels != nil:
		for i, word := range s.selection.documents {
			if word&^marked[i] != 0 {
				marked[i] |= postings.Levels.GetPresence(i)
			}
		}
		return s.lookup.AddWork(len(postings.Levels) / 8)
	case s.selection.isSeekingCheaper(postings):
		return s.visitSelected(postings, func(document uint32, _ []uint32) { marked.AddBit(document) })
	}
	return s.decodeSelected(postings, func(positions []uint32) {
		r.documents = s.source.segment.FindDocuments(r.documents, positions)
		for _, document := range r.documents {
			marked.AddBit(document)
		}
	})
}

// intersectPostings removes the documents that lack a term.
func (s *matcher) intersectPostings(documents documentSet, postings *segment.Postings) error {
	if postings.Levels != nil {
		intersectLevels(documents, postings.Levels)
		return cmp.Or(s.removeHiddenMatches(documents, postings), s.lookup.AddWork(len(postings.Levels)/8))
	}
	s.selection.reset(documents)
	s.matches.marked.ResetEmpty(len(s.source.ordinals))
	err := s.markSelected(postings)
	documents.RetainAll(s.matches.marked)
	return cmp.Or(err, s.removeHiddenMatches(documents, postings))
}

// listUnbounded returns documents of s.source as pending ones, which are valid until the next call.
func (s *matcher) listUnbounded(documents []uint32) []pendingDocument {
	s.unbounded = s.unbounded[:0]
	for _, document := range documents {
		s.unbounded = append(s.unbounded, pendingDocument{s.sourceIndex, document, math.Inf(1)})
	}
	return s.unbounded
}

// listCandidates is listUnbounded for those of documents that may contain alternative.
func (s *matcher) listCandidates(documents []uint32, alternative *queryplan.Sequence) []pendingDocument {
	if len(alternative.Tokens) < 2 {
		return s.listUnbounded(documents)
	}
	return s.selectByPhrase(s.listUnbounded(documents), alternative)
}
