package search

import (
	"slices"

	"github.com/genswitch/genswitch/internal/engine/queryplan"
)

// repeatedMatches holds the results of the repeated sequences, from one call of applyClauses to the next.
type repeatedMatches struct {
	// documents are those to which the clauses apply.
	documents documentSet
	// unmatched has, by RepeatedNumber, those of documents without the sequence.
	unmatched map[int]documentSet
}

func (r *repeatedMatches) reset(q *queryplan.Plan, documents documentSet) {
	if r.unmatched = nil; q.RepeatedCount > 0 {
		r.unmatched = map[int]documentSet{}
		r.documents.CopyFrom(documents)
	}
}

// removeRepeated is removeMatched for an alternative with a RepeatedNumber.
func (s *matcher) removeRepeated(alternative *queryplan.Sequence) error {
	m, number := &s.matches, alternative.RepeatedNumber
	if m.repeated.unmatched[number] == nil {
		undecided := m.unmatched
		m.unmatched = slices.Clone(m.repeated.documents)
		err := s.removeMatched(alternative)
		if m.repeated.unmatched[number], m.unmatched = m.unmatched, undecided; err != nil {
			return err
		}
	}
	m.unmatched.RetainAll(m.repeated.unmatched[number])
	return s.lookup.AddWork(len(m.unmatched))
}
