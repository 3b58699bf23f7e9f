package parser

import (
	"slices"

	"github.com/genswitch/genswitch/internal/engine/analysis"
	"github.com/genswitch/genswitch/internal/engine/queryplan"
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

// buildVariantUse adds the typed terms of the sources of v to q.
func (q *Query) buildVariantUse(v variant) queryplan.TermUse {
	use := queryplan.TermUse{Weight: v.weight}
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
				if term := q.AddTerm(token.Text); !slices.ContainsFunc(use.Limit, func(other queryplan.WeightedTerm) bool { return other.Term == term }) {
					use.Limit = append(use.Limit, queryplan.WeightedTerm{Term: term, Weight: v.sourceShare * source.weight})
				}
			}
		}
	}
	return use
}

func addTermUse(t *queryplan.Term, use queryplan.TermUse) {
	isEqual := func(other queryplan.TermUse) bool {
		return other.Weight == use.Weight && slices.Equal(other.Limit, use.Limit)
	}
	if len(use.Limit) == 0 {
		t.Weight = max(t.Weight, use.Weight)
	} else if !slices.ContainsFunc(t.LimitedUses, isEqual) {
		t.LimitedUses = append(t.LimitedUses, use)
	}
}
