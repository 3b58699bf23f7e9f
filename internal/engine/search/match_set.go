package search

import (
	"cmp"
	"slices"

	"github.com/genswitch/genswitch/internal/engine/segment"
)

// matchSet applies clauses to all documents of a segment, one posting list at a time. Its memory depends
// only on the number of documents.
type matchSet struct {
	documents documentSet

	// unmatched are the documents without the alternatives so far, and candidates those that may have the current one.
	unmatched, candidates documentSet
	postings              []uint32
	wordCounts            []uint16 // by document
}

// matcher finds the documents of the planner's current segment that satisfy clauses, whatever their scores.
type matcher struct {
	planner
	evaluator    evaluator
	reader       positionReader
	scan         chunkScan
	matches      matchSet
	completed    completedSearch
	selection    selection
	batch        []uint32 // documents
	plausible    []uint32 // of removeRejected
	phraseTokens []sequenceToken
	unbounded    []pendingDocument
}

// computeMatches sets s.matches to the documents of s.source that have the required terms and words, and
// satisfy the selected clauses.
func (s *matcher) computeMatches(isSelected func(*clause) bool) error {
	s.resetMatches()
	return cmp.Or(s.applyRequiredTerms(), s.applyClauses(isSelected), s.applyMinWordCount())
}

// resetMatches sets s.matches to the documents of s.source that may be accepted.
func (s *matcher) resetMatches() {
	documents, documentCount := &s.matches.documents, s.source.segment.GetDocumentCount()
	switch {
	case len(s.listed) > 0:
		documents.resetEmpty(documentCount)
	case s.getMask(documentCount/8) != nil:
		documents.copyFrom(s.mask)
	default:
		documents.resetFull(documentCount)
	}
	for _, address := range s.listed {
		documents.addDocument(uint32(address))
	}
}

// applyRequiredTerms leaves the documents with every required term in s.matches.
func (s *matcher) applyRequiredTerms() error {
	for _, list := range s.lists {
		if !list.term.isRequired || s.matches.documents.isEmpty() {
			break
		}
		var err error
		if phrase := s.query.findRequiredPhrase(list.term.index); list == s.lists[0] && phrase != nil && len(s.listed) == 0 {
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
func (s *matcher) setPhraseCandidates(list *termList, phrase *sequence) error {
	clear(s.matches.documents)
	return s.visitReadable(&list.PositionList, func(positions []uint32) error {
		positions = s.selectPhrasePositions(s.sourceIndex, s.orderPhrase(phrase, s.sourceIndex), list.term.index, positions)
		s.reader.visitByDocument(s.source.segment, positions, false,
			func(document uint32, _ []uint32) { s.matches.documents.addDocument(document) })
		return s.lookup.checkpointError
	})
}

// applyClauses leaves the documents in s.matches that satisfy the selected clauses. It must follow applyRequiredTerms.
func (s *matcher) applyClauses(isSelected func(*clause) bool) error {
	for i := range s.query.clauses {
		c := &s.query.clauses[i]
		if c.isImplied && len(c.alternatives) == 1 && !c.needsMatchSet() || !isSelected(c) {
			continue
		}
		if err := s.applyClause(c); err != nil {
			return err
		}
	}
	return nil
}

// applyClause leaves the documents in s.matches that satisfy c.
func (s *matcher) applyClause(c *clause) error {
	m, err := &s.matches, s.findUnmatched(c)
	if c.isExcluded {
		m.documents, m.unmatched = m.unmatched, m.documents
	} else {
		m.documents.removeAll(m.unmatched)
	}
	return err
}

// applyMinWordCount leaves the documents with Query.minWordCount words in s.matches.
func (s *matcher) applyMinWordCount() error {
	m, q := &s.matches, s.query
	if q.minWordCount == 0 {
		return nil
	}
	m.wordCounts = resetSlice(m.wordCounts, s.source.segment.GetDocumentCount())
	for i := range q.words {
		if err := s.findUnmatched(&q.words[i]); err != nil {
			return err
		}
		m.candidates.copyFrom(m.documents)
		m.candidates.removeAll(m.unmatched)
		for document := range m.candidates.listDocuments {
			m.wordCounts[document]++
		}
	}
	for document := range m.documents.listDocuments {
		if int(m.wordCounts[document]) < q.minWordCount {
			m.documents.removeDocument(document)
		}
	}
	return nil
}

// findUnmatched sets s.matches.unmatched to the documents of s.matches without any alternative or conjunction of c.
func (s *matcher) findUnmatched(c *clause) error {
	m := &s.matches
	m.unmatched.copyFrom(m.documents)
	for i := 0; i < len(c.alternatives) && !m.unmatched.isEmpty(); i++ {
		if err := s.removeMatched(&c.alternatives[i]); err != nil {
			return err
		}
	}
	if len(c.conjunctions) == 0 {
		return nil
	}
	documents, unmatched := slices.Clone(m.documents), slices.Clone(m.unmatched)
	for _, conjunction := range c.conjunctions {
		m.documents.copyFrom(unmatched)
		for i := 0; i < len(conjunction) && !m.documents.isEmpty(); i++ {
			if err := cmp.Or(s.applyClause(&conjunction[i]), s.lookup.addWork(len(documents))); err != nil {
				return err
			}
		}
		unmatched.removeAll(m.documents)
	}
	m.documents, m.unmatched = documents, unmatched
	return nil
}

// hasAllTerms reports whether s.source has each term that alternative needs.
func (s *matcher) hasAllTerms(alternative *sequence) bool {
	for term := range alternative.listTerms {
		if s.postings[term].GetCount() == 0 {
			return false
		}
	}
	return true
}

// removeMatched removes the documents that contain alternative from s.matches.unmatched.
func (s *matcher) removeMatched(alternative *sequence) error {
	if !s.hasAllTerms(alternative) {
		return nil
	}
	m := &s.matches
	m.candidates.copyFrom(m.unmatched)
	for term := range alternative.listTerms {
		if s.terms[term].isRequired {
			continue
		}
		if err := s.intersectPostings(m.candidates, &s.postings[term]); err != nil || m.candidates.isEmpty() {
			return err
		}
	}
	if alternative.hasPrefix() {
		return s.removeCompleted(alternative)
	}
	if !alternative.isConstrained() {
		m.unmatched.removeAll(m.candidates)
		return nil
	}
	m.postings = slices.AppendSeq(m.postings[:0], m.candidates.listDocuments)
	return s.removeVerified(alternative, m.postings)
}

// removeCompleted is removeMatched for the candidates of an alternative with a prefix.
func (s *matcher) removeCompleted(alternative *sequence) error {
	m, completion := &s.matches, &s.postings[s.query.completionTerm]
	if alternative.isConstrained() {
		return s.visitCompleted(alternative, m.candidates, func(document, _ uint32) { m.unmatched.removeDocument(document) })
	}
	s.selection.reset(m.candidates)
	return s.reader.visitCompletions(s.source.segment, s.query.prefixes[alternative.prefix], 0, completion, func() error {
		err := s.collectSelected(completion)
		for _, document := range m.postings {
			m.unmatched.removeDocument(document)
		}
		return err
	})
}

// removeVerified is removeMatched for increasing documents that have all terms of alternative, which has no prefix.
func (s *matcher) removeVerified(alternative *sequence, documents []uint32) error {
	m, e := &s.matches, &s.evaluator
	for range e.listBatches(s.selectByPhrase(s.listUnbounded(documents), alternative)) {
		matched, err := e.findSequence(alternative, e.remaining)
		if err != nil {
			return err
		}
		for _, next := range matched {
			m.unmatched.removeDocument(next.document)
		}
	}
	return nil
}

// collectSelected sets s.matches.postings to the documents of s.selection that have a term.
func (s *matcher) collectSelected(postings *segment.Postings) error {
	m := &s.matches
	if m.postings = m.postings[:0]; postings.Levels == nil {
		return s.visitSelected(postings, func(document uint32, _ []uint32) { m.postings = append(m.postings, document) })
	}
	for document := range s.selection.documents.listDocuments {
		if postings.Levels.Get(document) != segment.AbsentLevel {
			m.postings = append(m.postings, document)
		}
	}
	return s.lookup.addWork(s.selection.count)
}

// intersectPostings removes the documents that lack a term.
func (s *matcher) intersectPostings(documents documentSet, postings *segment.Postings) error {
	if postings.Levels != nil {
		documents.intersectLevels(postings.Levels)
		return s.lookup.addWork(len(postings.Levels) / 8)
	}
	if source := s.source.segment; source.IsExtended() && int(postings.Counts.Chunks) < positionsPerSeek*documents.countDocuments() {
		documents.retainAll(s.scan.findPresent(source, postings, documentRange{0, uint32(source.GetDocumentCount())}, documents))
		return s.lookup.addWork(int(postings.Counts.Chunks) + len(documents))
	}
	s.selection.reset(documents)
	err := s.collectSelected(postings)
	clear(documents)
	for _, document := range s.matches.postings {
		documents.addDocument(document)
	}
	return err
}
