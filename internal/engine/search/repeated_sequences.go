package search

import "slices"

// A sequence that the clauses have minRepetitionCount times is matched once, in all documents that they apply to. Fewer
// repetitions can cost less, since each is matched only in the documents that are still undecided.
const minRepetitionCount = 8

// markRepeatedSequences sets q.repeatedCount, and the repeatedNumber of the sequences of q.clauses and q.words.
func (q *Query) markRepeatedSequences() {
	byKey := map[string][]*sequence{}
	var visitClauses func([]clause)
	visitClauses = func(clauses []clause) {
		for _, c := range clauses {
			for i := range c.alternatives {
				if s := &c.alternatives[i]; s.hasPrefix() || s.isConstrained() {
					key := string(s.appendKey(nil))
					byKey[key] = append(byKey[key], s)
				}
			}
			for _, conjunction := range c.conjunctions {
				visitClauses(conjunction)
			}
		}
	}
	visitClauses(q.clauses)
	visitClauses(q.words)
	for _, sequences := range byKey {
		if len(sequences) >= minRepetitionCount {
			q.repeatedCount++
			for _, s := range sequences {
				s.repeatedNumber = q.repeatedCount
			}
		}
	}
}

// repeatedMatches holds the results of the repeated sequences, from one call of applyClauses to the next.
type repeatedMatches struct {
	// documents are those to which the clauses apply.
	documents documentSet
	// unmatched has, by repeatedNumber, those of documents without the sequence.
	unmatched map[int]documentSet
}

func (r *repeatedMatches) reset(q *Query, documents documentSet) {
	if r.unmatched = nil; q.repeatedCount > 0 {
		r.unmatched = map[int]documentSet{}
		r.documents.copyFrom(documents)
	}
}

// removeRepeated is removeMatched for an alternative with a repeatedNumber.
func (s *matcher) removeRepeated(alternative *sequence) error {
	m, number := &s.matches, alternative.repeatedNumber
	if m.repeated.unmatched[number] == nil {
		undecided := m.unmatched
		m.unmatched = slices.Clone(m.repeated.documents)
		err := s.removeMatched(alternative)
		if m.repeated.unmatched[number], m.unmatched = m.unmatched, undecided; err != nil {
			return err
		}
	}
	m.unmatched.retainAll(m.repeated.unmatched[number])
	return s.lookup.addWork(len(m.unmatched))
}
