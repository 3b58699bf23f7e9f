package parser

import "github.com/genswitch/genswitch/internal/engine/queryplan"

// A sequence that the clauses have minRepetitionCount times is matched once, in all documents that they apply to. Fewer
// repetitions can cost less, since each is matched only in the documents that are still undecided.
const minRepetitionCount = 8

// markRepeatedSequences sets q.RepeatedCount, and the RepeatedNumber of the sequences of q.Clauses and q.Words.
func (q *Query) markRepeatedSequences() {
	byKey := map[string][]*queryplan.Sequence{}
	var visitClauses func([]queryplan.Clause)
	visitClauses = func(clauses []queryplan.Clause) {
		for _, c := range clauses {
			for i := range c.Alternatives {
				if s := &c.Alternatives[i]; s.HasPrefix() || s.IsConstrained() {
					key := string(appendSequenceKey(s, nil))
					byKey[key] = append(byKey[key], s)
				}
			}
			for _, conjunction := range c.Conjunctions {
				visitClauses(conjunction)
			}
		}
	}
	visitClauses(q.Clauses)
	visitClauses(q.Words)
	for _, sequences := range byKey {
		if len(sequences) >= minRepetitionCount {
			q.RepeatedCount++
			for _, s := range sequences {
				s.RepeatedNumber = q.RepeatedCount
			}
		}
	}
}
