package parser

import (
	"slices"

	"github.com/genswitch/genswitch/internal/engine/queryplan"
)

// maxBoostedTermCount is the number of terms above which a query is ranked without exact words and adjacency.
const maxBoostedTermCount = 32

// boostBuilder collects the boosts of a query from its leaves.
type boostBuilder struct {
	*queryplan.Boosts
	// previous is the last term of the leaves so far that can start a pair, or queryplan.NoTerm. previousIndex is that of its leaf.
	previous, previousIndex int
}

// addBoosts must follow the addition of all scored terms.
func (q *Query) addBoosts(root *expression) {
	if scorer := &q.Scheme.Scorer; scorer.ExactWordBoost+scorer.AdjacencyBoost > 0 && q.ScoredCount <= maxBoostedTermCount {
		builder := boostBuilder{Boosts: &q.Boosts, previous: queryplan.NoTerm}
		builder.addExpression(q, root)
	}
}

func (b *boostBuilder) addExpression(q *Query, e *expression) {
	switch {
	case e.isNegated:
		b.previous = queryplan.NoTerm
	case e.operator == noOperator && !e.text.IsOptional:
		b.addLeaf(q, e)
	case e.operator == orOperator:
		for _, operand := range e.operands {
			b.previous = queryplan.NoTerm
			b.addExpression(q, operand)
		}
		b.previous = queryplan.NoTerm
	default:
		for _, operand := range e.operands {
			b.addExpression(q, operand)
		}
	}
}

func (b *boostBuilder) addLeaf(q *Query, leaf *expression) {
	typed, scorer := leaf.text.Alternatives[0], &q.Scheme.Scorer
	for i, token := range typed.Terms {
		if typed.Prefix != "" && i == len(typed.Terms)-1 {
			b.previous = queryplan.NoTerm
			return
		}
		pair := queryplan.WordPair{First: b.previous, Second: q.AddTerm(token.Text), MaxDistance: uint32(leaf.index - b.previousIndex)}
		if i > 0 {
			pair.MaxDistance = token.Offset - typed.Terms[i-1].Offset
		}
		if pair.First != queryplan.NoTerm && pair.MaxDistance > 0 && scorer.AdjacencyBoost > 0 && len(b.Pairs) < maxBoostedTermCount {
			b.Pairs = append(b.Pairs, pair)
		}
		b.previous, b.previousIndex = pair.Second, leaf.index
	}
	if len(typed.Terms) > 1 || scorer.ExactWordBoost == 0 || !q.Scheme.KeepsUnstemmed() || len(b.Words) == maxBoostedTermCount {
		return
	}
	word := queryplan.WordForms{Stem: b.previous, Unstemmed: q.addOptionalTerm(leaf.text.Unstemmed)}
	if word.Unstemmed == queryplan.NoTerm {
		for _, form := range q.Scheme.ListInflections(typed.Terms[0].Text) {
			word.Inflections = append(word.Inflections, q.AddTerm(form))
		}
	}
	for _, alternative := range leaf.alternatives {
		for _, token := range alternative.Tokens {
			if q.Terms[token.Term].Weight == 0 && !slices.Contains(word.Variants, token.Term) {
				word.Variants = append(word.Variants, token.Term)
			}
		}
	}
	b.Words = append(b.Words, word)
}

// GetRecencyAttribute returns the attribute for search.Lookup.GetTime, or "" if q needs none. Scores would reveal one that is outside the
// request's scope.
func (q *Query) GetRecencyAttribute() string {
	if name := q.Scheme.Scorer.Recency.Attribute; q.expander.isInScope(name) {
		return name
	}
	return ""
}
