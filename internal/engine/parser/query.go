// Package parser compiles the text of a query into a queryplan.Plan, with its synonyms, corrections and conditions.
package parser

import (
	"cmp"
	"slices"

	"github.com/genswitch/genswitch/internal/base/pb"
	"github.com/genswitch/genswitch/internal/engine/analysis"
	"github.com/genswitch/genswitch/internal/engine/queryplan"
)

// Query is a parsed query: its plan, and what else the parser has found. It is safe for concurrent use.
type Query struct {
	*queryplan.Plan
	prefixIndexes map[queryplan.Prefix]int
	text          string
	expander      expander
	// conditions are the filters of the items that test attributes.
	conditions    []any
	correctsTypos bool
	// isVersion2 selects the bounds and the lookup by ID of cluster version 2.
	isVersion2       bool
	correctableWords []*pb.Correction
}

// ParseQuery parses text, which has passed ValidateQuery; docs/api.md has the syntax. matchAny selects the operator "or".
func ParseQuery(scheme *analysis.Scheme, text string, matchAny bool) *Query {
	q := &Query{Plan: &queryplan.Plan{Scheme: scheme}, text: text}
	q.compileText(false, matchAny)
	return q
}

func (q *Query) compileText(isPlain, matchAny bool) {
	if x := &q.expander; q.Scheme.Scorer.Recency.Boost > 0 {
		x.getRecorded().RecencyTime = x.environment.RecencyTime
		q.RecencyTime = cmp.Or(x.fixed, x.recorded).RecencyTime
	}
	q.selectFields()
	q.compileItems(splitQuery(q.text, isPlain, &q.expander), matchAny)
}

func (q *Query) compileItems(items []queryItem, matchAny bool) {
	idText := q.removeConditions(items)
	if corrections := q.expander.fixed.GetCorrections(); len(corrections) > 0 {
		items = substituteSuggestions(items, corrections)
	}
	root, canMatch := q.parseExpression(items, matchAny)
	if root == nil || !canMatch {
		root = &expression{}
	} else if root.operator != listOperator || root.isNegated {
		root = &expression{operands: []*expression{root}}
	}
	for _, operand := range root.operands {
		if matchAny && !operand.isRequired() {
			operand.visitLeaves(false, func(leaf *expression, _ bool) { leaf.splitsWord = true })
		}
	}
	q.correctWords(root, matchAny)
	q.addLeaves(root)
	q.Clauses, q.Words = compileList(root.operands, matchAny, matchAny)
	q.MatchesUnscored = canMatch && !slices.ContainsFunc(q.Clauses, func(c queryplan.Clause) bool { return needsScoredTerm(&c, true) })
	q.classifyClauses()
	q.markRepeatedSequences()
	q.DocumentID = q.findDocumentID(idText)
}

// addLeaves adds the terms and prefixes of root to q, the scored ones first.
func (q *Query) addLeaves(root *expression) {
	included := make([]queryplan.Clause, 0, len(root.operands))
	q.Terms = make([]queryplan.Term, 0, len(root.operands))
	root.visitLeaves(false, func(leaf *expression, isExcluded bool) {
		if !isExcluded {
			q.addLeaf(leaf)
			included = append(included, queryplan.Clause{Alternatives: leaf.alternatives})
		}
	})
	q.ScoredCount, q.ScoredPrefixCount = len(q.Terms), len(q.Prefixes)
	q.setHighlights(removeDuplicates(included))
	root.visitLeaves(false, func(leaf *expression, isExcluded bool) {
		if isExcluded {
			q.addLeaf(leaf)
		}
		for i := 0; i < len(leaf.alternatives) && q.Scheme.HasPartMarkers(); i++ {
			q.forbidInnerParts(&leaf.alternatives[i])
		}
	})
	if q.addBoosts(root); len(q.Fields) > 0 {
		q.addOverlaySequences(root)
	}
	if len(q.Prefixes) > 0 {
		q.CompletionTerm = q.AddTerm("")
	}
}

// RequireWords makes a match of the operator "or" contain MinWordCount of the distinct bare words, or all if there
// are fewer. 1 is the default, under which a phrase needs no word beside it. It must precede every other use of q.
func (q *Query) RequireWords(minWordCount int) {
	if minWordCount > 1 {
		q.MinWordCount = min(minWordCount, len(q.Words))
	}
}

// addLeaf adds the terms of leaf to q, and sets its alternatives.
func (q *Query) addLeaf(leaf *expression) {
	typed := queryplan.TermUse{Weight: leaf.weight}
	for rank, analyzed := range leaf.text.Alternatives {
		for ; leaf.splitsWord && rank == 0 && len(analyzed.Terms) > 1; analyzed.Terms = analyzed.Terms[1:] {
			leaf.alternatives = append(leaf.alternatives, q.buildSequence(analysis.Sequence{Terms: analyzed.Terms[:1]}, leaf, typed))
		}
		leaf.alternatives = append(leaf.alternatives, q.buildSequence(analyzed, leaf, typed))
	}
	for _, added := range leaf.variants {
		leaf.alternatives = append(leaf.alternatives, q.buildSequence(added.Sequence, leaf, q.buildVariantUse(added)))
	}
}

// buildSequence adds the terms of an alternative of leaf to q.
func (q *Query) buildSequence(analyzed analysis.Sequence, leaf *expression, use queryplan.TermUse) queryplan.Sequence {
	addTerm := func(text string) int {
		index := q.addOptionalTerm(text)
		if index >= q.ScoredCount { // Otherwise there is no term, or an excluded leaf repeats a scored one.
			addTermUse(&q.Terms[index], use)
		}
		return index
	}
	terms := analyzed.Terms
	first, last := terms[0], terms[len(terms)-1]
	result := queryplan.Sequence{Prefix: queryplan.NoPrefix, LastOffset: last.Offset - first.Offset, IsTitleOnly: leaf.isTitleOnly}
	if analyzed.Prefix != "" {
		result.Prefix, terms = q.addPrefix(queryplan.Prefix{Text: analyzed.Prefix, Stem: last.Text}, min(use.Weight, 1)), terms[:len(terms)-1]
	}
	for _, part := range analyzed.Parts {
		result.Parts = append(result.Parts, queryplan.Part{Term: addTerm(part.Text), Pair: addTerm(part.Pair), InitialMarker: queryplan.NoTerm, FinalMarker: queryplan.NoTerm, Analyzed: part})
	}
	for _, term := range terms {
		result.Tokens = append(result.Tokens, queryplan.Token{Term: addTerm(term.Text), Offset: term.Offset - first.Offset})
	}
	return result
}

// addPrefix returns the index of prefix in q.Prefixes.
func (q *Query) addPrefix(prefix queryplan.Prefix, weight float64) int {
	index, exists := q.prefixIndexes[prefix]
	if !exists {
		if index = len(q.Prefixes); index == 0 {
			q.prefixIndexes = map[queryplan.Prefix]int{}
		}
		q.prefixIndexes[prefix], q.Prefixes, q.PrefixWeights = index, append(q.Prefixes, prefix), append(q.PrefixWeights, 0)
	}
	if index >= q.ScoredPrefixCount { // Otherwise an excluded leaf repeats a scored prefix.
		q.PrefixWeights[index] = max(q.PrefixWeights[index], weight)
	}
	return index
}

// classifyClauses derives what every match has or lacks.
func (q *Query) classifyClauses() {
	// An exclusion seldom rules out as many documents as a required clause.
	slices.SortStableFunc(q.Clauses, func(left, right queryplan.Clause) int { return getClauseRank(&left) - getClauseRank(&right) })
	q.IsNested = slices.ContainsFunc(q.Clauses, func(c queryplan.Clause) bool { return len(c.Conjunctions) > 0 })
	for i := range q.Clauses {
		switch c := &q.Clauses[i]; {
		case c.IsExcluded:
			for _, alternative := range c.Alternatives {
				if !alternative.IsConstrained() && !alternative.HasPrefix() {
					q.ExcludedTerms = append(q.ExcludedTerms, alternative.Tokens[0].Term)
				}
			}
		case len(c.Conjunctions) > 0:
		case len(c.Alternatives) > 1:
			c.IsImplied = q.hasEveryScoredTerm(c)
		default:
			first := &c.Alternatives[0]
			for _, token := range first.Tokens {
				q.Terms[token.Term].IsRequired = true
			}
			q.RequiresPrefix = q.RequiresPrefix || first.HasPrefix() && q.ScoredPrefixCount == 1
			c.IsImplied = !first.IsConstrained() && (!first.HasPrefix() || q.RequiresPrefix)
		}
	}
}

// hasEveryScoredTerm reports whether each scored term and prefix is by itself an alternative of c, which is not excluded.
func (q *Query) hasEveryScoredTerm(c *queryplan.Clause) bool {
	if len(c.Alternatives) < q.ScoredCount+q.ScoredPrefixCount {
		return false
	}
	isPresent := make([]bool, q.ScoredCount+q.ScoredPrefixCount)
	for i := range c.Alternatives {
		switch alternative := &c.Alternatives[i]; {
		case alternative.IsConstrained():
			return false
		case alternative.HasPrefix():
			isPresent[q.ScoredCount+alternative.Prefix] = true
		default:
			isPresent[alternative.Tokens[0].Term] = true
		}
	}
	return !slices.Contains(isPresent, false)
}

// setHighlights takes the words and phrases that are not excluded.
func (q *Query) setHighlights(included []queryplan.Clause) {
	h := &q.Highlights
	for _, c := range included {
		for i := range c.Alternatives {
			s := &c.Alternatives[i]
			switch {
			case s.HasPrefix():
				h.WithPrefix = append(h.WithPrefix, s)
			case s.IsTitleOnly:
			case s.IsPhrase():
				h.BodyPhrases = append(h.BodyPhrases, s)
			default:
				q.Terms[s.Tokens[0].Term].IsStandalone = true
				continue
			}
			h.HasParts = h.HasParts || len(s.Parts) > 0
			h.Sequences, h.MaxOffset = append(h.Sequences, s), max(h.MaxOffset, s.LastOffset+uint32(len(s.Parts)))
		}
	}
}
