package search

import (
	"math"

	"github.com/genswitch/genswitch/internal/engine/queryplan"
	"github.com/genswitch/genswitch/internal/engine/segment"
)

// Each prefix may add a whole title and a whole chunk to a score, so with many of them the common bound rules out no document.
// Bounding them for each document, by levels and champions, costs a small part of scoring them.

// hasManyPrefixes reports whether a search bounds the prefixes for each document.
func hasManyPrefixes(q *queryplan.Plan) bool { return q.ScoredPrefixCount > maxSteppedTermCount }

// prefixBounds has, for each document of a segment, a bound of what all prefixes add to its score, and of what one adds.
type prefixBounds struct{ sums, best []float32 }

// boundPrefixes sets s.bounds for s.source.
func (s *prefixScorer) boundPrefixes() error {
	b, documentCount := &s.bounds, len(s.source.ordinals)
	list, _ := s.newCompletionList()
	b.sums, b.best = resetSlice(b.sums, documentCount), resetSlice(b.best, documentCount+segment.LevelGroupSize)
	for _, prefix := range s.query.Prefixes[:s.query.ScoredPrefixCount] {
		if err := s.reader.visitCompletions(s.source.segment, prefix, 0, list.Postings, func() error { return s.boundCompletion(&list) }); err != nil {
			return err
		}
		for document, bound := range b.best[:documentCount] {
			b.sums[document] += bound
		}
		if clear(b.best); s.lookup.AddWork(documentCount/8) != nil {
			break
		}
	}
	return s.lookup.CheckpointError
}

// boundCompletion raises s.bounds.best to the bounds of one completion.
func (s *prefixScorer) boundCompletion(list *termList) error {
	r, source, best := &s.reader, s.source.segment, s.bounds.best
	if list.Levels != nil {
		clear(list.levelBounds[:])
		bounds := list.getLevelBounds()
		for i, pair := range list.Levels {
			raiseBound(&best[2*i], bounds[pair%segment.LevelCount])
			raiseBound(&best[2*i+1], bounds[pair/segment.LevelCount])
		}
		return s.lookup.AddWork(len(list.Levels))
	}
	for i := range list.Champions.GetCount() {
		document, impacts := list.Champions.Get(i)
		raiseBound(&best[document], float32(list.computeBound(impacts)))
	}
	return s.visitReadable(&list.PositionList, func(positions []uint32) error {
		if list.RestImpact == segment.MaxImpact {
			// The few positions of a term without impacts cost less to weigh than its bound would later.
			r.visitByDocument(source, positions, false, func(document uint32, positions []uint32) {
				raiseBound(&best[document], float32(boundMargin*s.weight.weighPositions(s.evaluator.loadLayout(source, document), positions).score+minBound))
			})
			return s.lookup.AddWork(positionCost * len(positions))
		}
		r.documents = source.FindDocuments(r.documents, positions)
		for i, bound := 0, float32(list.getRestBound()); i < len(r.documents); i++ {
			raiseBound(&best[r.documents[i]], bound)
		}
		return s.lookup.AddWork(len(positions))
	})
}

// raiseBound takes bounds that are not negative. Those are ordered like their bits, and an integer maximum needs no branch.
func raiseBound(bound *float32, other float32) {
	*bound = math.Float32frombits(max(math.Float32bits(*bound), math.Float32bits(other)))
}

// getPrefixSlack returns the part of s.prefixBound that the prefixes cannot add to the score of a pending document of s.source.
func (s *prefixScorer) getPrefixSlack(document uint32) float64 {
	if !s.boundsEachDocument {
		return 0
	}
	return s.prefixBound - float64(s.bounds.sums[document])
}
