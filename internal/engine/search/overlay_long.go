package search

import (
	"context"
	"slices"

	"github.com/genswitch/genswitch/internal/engine/queryplan"
)

// The overlay's own pass bounds a score by document, which rules out few documents of a long query. So a pasted paragraph ranks
// all documents in the usual pass, which bounds them by chunk, with a threshold that is lower by the overlay's highest score.

// isLongDisjunction reports whether q has many terms, and needs only one of its words.
func isLongDisjunction(q *queryplan.Plan) bool {
	return q.ScoredCount > maxSteppedTermCount && len(q.Prefixes)+q.MinWordCount == 0 && !q.IsNested &&
		len(q.Clauses) == 1 && !q.Clauses[0].IsExcluded && len(q.Clauses[0].Alternatives) > 1
}

// searchAcrossOverlay is Search for a long disjunction. It omits the documents without a term, and isComplete is false if the overlay alone may put one on the page.
func (l *Lookup) searchAcrossOverlay(ctx context.Context, options Options) (hits []Hit, isComplete bool, err error) {
	o, unconstrained := l.overlay, *l.query
	defer func(strict *queryplan.Plan) { l.query, l.appliedOverlay = strict, nil }(l.query)
	o.findWordMatches()
	unconstrained.Clauses = nil
	l.query, l.appliedOverlay = &unconstrained, o
	hits, err = l.collectHits(ctx, options, (*searcher).rankDocuments)
	return hits, o.maxScore < options.MinScore || len(hits) > 0 && len(hits) == options.Limit && o.maxScore < hits[len(hits)-1].Score, err
}

// findWordMatches sets the wordMatches of each segment for the only clause.
func (o *overlay) findWordMatches() {
	isAlternative := make([]bool, len(o.matches))
	for i, match := range o.matches {
		isAlternative[i] = slices.ContainsFunc(o.clauses[0].Alternatives, func(s queryplan.Sequence) bool { return s.OverlayNumber == match.SequenceIndex+1 })
	}
	for i := range o.segments {
		part := &o.segments[i]
		part.wordMatches.ResetEmpty(64 * len(part.documents))
		for _, entry := range part.entries {
			if isAlternative[entry.matchIndex] {
				part.wordMatches.AddBit(entry.document)
			}
		}
	}
}

// subtractSlack lowers the bound of each of documents by the part of o.maxScore that it lacks.
func (o *overlay) subtractSlack(documents []pendingDocument) {
	for i, next := range documents {
		documents[i].bound -= o.maxScore - o.segments[next.sourceIndex].getScore(next.document)
	}
}

// selectByOverlaidClause leaves the documents that satisfy the clause of searchAcrossOverlay in their text or in the overlay.
func (e *evaluator) selectByOverlaidClause(o *overlay) error {
	return e.selectByClause(&o.clauses[0], func(next *evaluation) bool {
		return o.segments[next.sourceIndex].wordMatches.LoadWord(int(next.document))&1 != 0
	})
}
