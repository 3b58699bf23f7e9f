package search

import (
	"slices"

	"github.com/genswitch/genswitch/internal/engine/analysis"
)

// variant is an alternative of a leaf that the user has not typed: a synonym, a correction, or a number without its spaces.
type variant struct {
	analysis.Sequence
	// weight scales the scores of its terms, and is at most 1.
	weight float64
	// sources are the leaves for which it stands. Each of its terms weighs at most sourceShare of their typed terms together.
	sources     []*expression
	sourceShare float64
}

// newVariant returns a variant whose terms together weigh at most share of sources, however rare they are.
func newVariant(spelling analysis.Sequence, weight float64, sources []*expression, share float64) variant {
	return variant{spelling, weight, sources, share / float64(len(spelling.Terms)+2*len(spelling.Parts))}
}

// termUse is the weight of a term in one alternative of a leaf.
type termUse struct {
	weight float64
	// Unless limit is empty, the term weighs at most the sum of its elements.
	limit []weightedTerm
}

type weightedTerm struct {
	term   int // index in Query.terms
	weight float64
}

// buildVariantUse adds the typed terms of the sources of v to q.
func (q *Query) buildVariantUse(v variant) termUse {
	use := termUse{weight: v.weight}
	for _, source := range v.sources {
		typed := source.text.Alternatives[0]
		if source.weight == 0 || typed.Prefix != "" {
			continue
		}
		for rank, spelling := range source.text.Alternatives {
			// A document that has the typed text also has the terms that RespelledShare counts.
			if rank > 0 && (source.text.RespelledShare == 0 || len(spelling.Terms) != len(typed.Terms) || len(spelling.Parts) > 0) {
				continue
			}
			for _, token := range spelling.Terms {
				if term := q.addTerm(token.Text); !slices.ContainsFunc(use.limit, func(other weightedTerm) bool { return other.term == term }) {
					use.limit = append(use.limit, weightedTerm{term, v.sourceShare * source.weight})
				}
			}
		}
	}
	return use
}

func (t *queryTerm) addUse(use termUse) {
	isEqual := func(other termUse) bool { return other.weight == use.weight && slices.Equal(other.limit, use.limit) }
	if len(use.limit) == 0 {
		t.weight = max(t.weight, use.weight)
	} else if !slices.ContainsFunc(t.limitedUses, isEqual) {
		t.limitedUses = append(t.limitedUses, use)
	}
}

// weighField returns the highest weight among the uses of a term, so their order has no effect.
func (q *Query) weighField(index int, boost float64, unitCount, tokenCount uint64, frequencies []uint64) fieldWeight {
	weighTerm := func(term int, weight float64) fieldWeight {
		return newFieldWeight(&q.scheme.Scorer, weight*boost, unitCount, tokenCount, frequencies[term])
	}
	term := &q.terms[index]
	result := weighTerm(index, term.weight)
	for _, use := range term.limitedUses {
		limit := 0.0
		for _, source := range use.limit {
			limit += float64(weighTerm(source.term, source.weight).factor)
		}
		result.factor = max(result.factor, min(weighTerm(index, use.weight).factor, limit))
	}
	return result
}
