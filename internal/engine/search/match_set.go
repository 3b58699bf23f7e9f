package search

import (
	"iter"
	"math/bits"
	"slices"
	"strings"

	"github.com/genswitch/genswitch/internal/engine/segment"
)

// documentSet is a bitmap of the documents of one segment.
type documentSet []uint64

func (d documentSet) addDocument(document uint32) { d[document/64] |= 1 << (document % 64) }

func (d documentSet) listDocuments(yield func(uint32) bool) { d.listInterleaved(1)(yield) }

// listInterleaved yields the documents in passCount passes, each over every passCount-th word.
func (d documentSet) listInterleaved(passCount int) iter.Seq[uint32] {
	return func(yield func(uint32) bool) {
		for pass := range passCount {
			for i := pass; i < len(d); i += passCount {
				for word := d[i]; word != 0; word &= word - 1 {
					if !yield(uint32(64*i + bits.TrailingZeros64(word))) {
						return
					}
				}
			}
		}
	}
}

func resetSlice[Slice ~[]T, T any](values Slice, length int) Slice {
	return append(values[:0], make(Slice, length)...)
}

// prefixMatch describes the occurrences of the scored prefixes in one document.
type prefixMatch struct {
	// titleCount and bodyCount count distinct prefixes.
	titleCount, bodyCount uint16
	// bodyTerm is a term of the body with one of them, if bodyCount is not 0.
	bodyTerm segment.Term
}

// matchSet computes the documents of a segment that have the terms and prefixes that a query needs.
// Its cost is one pass over their postings, and its memory does not depend on their number.
type matchSet struct {
	documents      documentSet
	prefixMatches  []prefixMatch // by document; empty without scored prefixes
	titles, bodies documentSet
	cursor         segment.Cursor
}

// compute fills m for the segment of s. Phrases, excluded terms and deletes are not applied.
func (m *matchSet) compute(s *searcher) error {
	prefixes, documentCount := &s.query.prefixes, s.source.segment.GetDocumentCount()
	wordCount := (documentCount + 63) / 64
	m.documents, m.prefixMatches = resetSlice(m.documents, wordCount), m.prefixMatches[:0]
	for i, term := range s.probeOrder {
		if err := s.ctx.Err(); err != nil {
			return err
		}
		if i == 0 || !s.isConjunctive {
			addPostings(m.documents, &term.cursor)
		} else if term.isRequired {
			m.intersectPostings(&term.cursor, s.probeOrder[0].cursor.GetPostingCount())
		}
	}
	if len(prefixes.scored) > 0 {
		m.prefixMatches = resetSlice(m.prefixMatches, documentCount)
	}
	isConjunctive := s.isConjunctive
	for _, prefix := range prefixes.scored {
		if isConjunctive && !slices.ContainsFunc(m.documents, func(word uint64) bool { return word != 0 }) {
			return nil
		}
		if err := m.scanPrefix(s, prefix, m.prefixMatches); err != nil {
			return err
		}
		for i := range m.documents {
			if word := m.titles[i] | m.bodies[i]; !isConjunctive {
				m.documents[i] |= word
			} else if prefixes.isRequired {
				m.documents[i] &= word
			}
		}
		isConjunctive = isConjunctive || prefixes.isRequired
		for document := range m.titles.listDocuments {
			m.prefixMatches[document].titleCount++
		}
		for document := range m.bodies.listDocuments {
			m.prefixMatches[document].bodyCount++
		}
	}
	for _, prefix := range prefixes.excluded {
		if err := m.scanPrefix(s, prefix, nil); err != nil {
			return err
		}
		for i := range m.documents {
			m.documents[i] &^= m.titles[i] | m.bodies[i]
		}
	}
	return nil
}

func addPostings(documents documentSet, cursor *segment.Cursor) {
	for block := range cursor.GetBlockCount() {
		for _, document := range cursor.LoadDocuments(block) {
			documents.addDocument(document)
		}
	}
}

// intersectPostings removes the documents without a posting from m, which has maxCount at most.
func (m *matchSet) intersectPostings(cursor *segment.Cursor, maxCount int) {
	m.bodies = resetSlice(m.bodies, len(m.documents))
	if maxCount*postingsPerSeek >= cursor.GetPostingCount() {
		addPostings(m.bodies, cursor)
	} else {
		for document := range m.documents.listDocuments {
			if cursor.Seek(document) == document {
				m.bodies.addDocument(document)
			}
		}
	}
	for i, word := range m.bodies {
		m.documents[i] &= word
	}
}

// scanPrefix sets m.titles and m.bodies to the documents with prefix there, and bodyTerm in matches
// unless that is nil.
func (m *matchSet) scanPrefix(s *searcher, prefix queryPrefix, matches []prefixMatch) error {
	m.titles, m.bodies = resetSlice(m.titles, len(m.documents)), resetSlice(m.bodies, len(m.documents))
	source := s.source.segment
	if prefix.stem != "" && !strings.HasPrefix(prefix.stem, prefix.text) {
		for term, location := range source.FindTermsWithPrefix([]byte(prefix.stem)) {
			if string(term) == prefix.stem {
				m.scanTerm(source, location, matches)
			}
			break
		}
	}
	for _, location := range source.FindTermsWithPrefix([]byte(prefix.text)) {
		if err := s.ctx.Err(); err != nil {
			return err
		}
		m.scanTerm(source, location, matches)
	}
	return nil
}

func (m *matchSet) scanTerm(source *segment.Segment, location segment.Term, matches []prefixMatch) {
	m.cursor.Reset(source, location)
	for block := range m.cursor.GetBlockCount() {
		postings := m.cursor.LoadPostings(block)
		for i, document := range postings.Documents {
			posting := postings.Get(i)
			if posting.TitleFrequency > 0 {
				m.titles.addDocument(document)
			}
			if posting.BodyFrequency > 0 {
				if m.bodies.addDocument(document); matches != nil {
					matches[document].bodyTerm = location
				}
			}
		}
	}
}
