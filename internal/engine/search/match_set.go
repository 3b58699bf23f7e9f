package search

import (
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

// applyRequiredTerms leaves the documents with every required term in s.matches.
func (s *searcher) applyRequiredTerms() error {
	for _, term := range s.probeOrder {
		if !term.isRequired || s.matches.documents.isEmpty() {
			break
		}
		s.matches.intersectPostings(s.matches.documents, &term.cursor)
		if err := s.lookup.passCheckpoint(); err != nil {
			return err
		}
	}
	return nil
}

// applyClauses leaves the documents in s.matches that satisfy the selected clauses. It must follow applyRequiredTerms.
func (s *searcher) applyClauses(isSelected func(*clause) bool) error {
	m := &s.matches
	for i := range s.query.clauses {
		c := &s.query.clauses[i]
		if c.isImplied && len(c.alternatives) == 1 && !c.hasPrefix() || !isSelected(c) {
			continue
		}
		if err := s.findUnmatched(c); err != nil {
			return err
		}
		if c.isExcluded {
			m.documents, m.unmatched = m.unmatched, m.documents
		} else {
			m.documents.removeAll(m.unmatched)
		}
	}
	return nil
}

// applyMinWordCount leaves the documents with Query.minWordCount words in s.matches.
func (s *searcher) applyMinWordCount() error {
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

// findUnmatched sets s.matches.unmatched to the documents of s.matches without any alternative of c.
func (s *searcher) findUnmatched(c *clause) error {
	m := &s.matches
	m.unmatched.copyFrom(m.documents)
	for i := 0; i < len(c.alternatives) && !m.unmatched.isEmpty(); i++ {
		if err := s.removeMatched(&c.alternatives[i]); err != nil {
			return err
		}
	}
	return nil
}

// removeMatched removes the documents that contain alternative from s.matches.unmatched.
func (s *searcher) removeMatched(alternative *sequence) error {
	if slices.ContainsFunc(alternative.tokens, func(token sequenceToken) bool { return !s.terms[token.term].isInSegment }) {
		return nil
	}
	m := &s.matches
	m.candidates.copyFrom(m.unmatched)
	for _, token := range alternative.tokens {
		if term := &s.terms[token.term]; !term.isRequired {
			m.intersectPostings(m.candidates, &term.cursor)
		}
		if err := s.lookup.passCheckpoint(); err != nil || m.candidates.isEmpty() {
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
func (s *searcher) removeCompleted(alternative *sequence) error {
	m, q := &s.matches, s.query
	cursor, candidateCount := &s.terms[q.completionTerm].cursor, m.candidates.countDocuments()
	location := &s.lookup.getLocations(int(s.sourceIndex))[q.completionTerm]
	defer func() { *location = segment.NoTerm }()
	for *location = range q.prefixes[alternative.prefix].listCompletions(s.source.segment) {
		cursor.Reset(s.source.segment, *location)
		m.postings = m.candidates.appendPostings(m.postings[:0], cursor, candidateCount)
		if err := s.removeVerified(alternative, m.postings); err != nil {
			return err
		}
		if err := s.lookup.addWork(cursor.GetPostingCount()); err != nil {
			return err
		}
	}
	return nil
}

// removeVerified is removeMatched for increasing documents that have all terms of alternative.
func (s *searcher) removeVerified(alternative *sequence, documents []uint32) error {
	m, e := &s.matches, &s.evaluator
	if !alternative.isConstrained() {
		for _, document := range documents {
			m.unmatched.removeDocument(document)
		}
		return nil
	}
	for batch := range slices.Chunk(documents, e.getBatchSize()) {
		s.startUnboundedBatch(batch)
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

// intersectPostings removes the documents without a posting of cursor's term from documents.
func (m *matchSet) intersectPostings(documents documentSet, cursor *segment.Cursor) {
	if cursor.IntersectDense(documents) {
		return
	}
	m.postings = documents.appendPostings(m.postings[:0], cursor, documents.countDocuments())
	clear(documents)
	for _, document := range m.postings {
		documents.addDocument(document)
	}
}
