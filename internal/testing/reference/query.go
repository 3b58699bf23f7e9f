package reference

import (
	"fmt"
	"slices"
	"strings"

	"github.com/genswitch/genswitch/internal/engine/analysis"
)

// A sequence matches where its terms occur at the same position differences.
type sequence struct {
	analysis.Sequence
	isTitleOnly bool
}

// A node is a word or a phrase, which matches where any of its sequences does, or else an operation on its children.
type node struct {
	operator                                string // "AND", "OR", listOperator, or empty
	children                                []node
	sequences                               []sequence
	isNegated, isPhrase, isStopWord, isStar bool
}

// listOperator joins the items that stand side by side.
const listOperator = " "

type query struct {
	matchAny, matchesNothing bool
	items                    []node
	// scoredTerms and scoredPrefixes are distinct. Each prefix is a sequence of one term.
	scoredTerms    []string
	scoredPrefixes []analysis.Sequence
}

// treeBuilder omits the words and phrases without a term. Each of its methods returns one node or none.
type treeBuilder struct {
	scheme                                *analysis.Scheme
	matchAny, hasStarOrNot, hasTextToFind bool
}

func (b *treeBuilder) buildNode(s syntax, isTitleOnly, isExcluded bool) []node {
	isTitleOnly, isExcluded = isTitleOnly || s.isTitleOnly, isExcluded != s.isNegated
	b.hasStarOrNot = b.hasStarOrNot || s.hasNot
	var nodes []node
	if s.operator == "" {
		nodes = b.buildLeaf(s, isTitleOnly, isExcluded)
	}
	for _, child := range s.children {
		nodes = append(nodes, b.buildNode(child, isTitleOnly, isExcluded)...)
	}
	hasOtherItem := slices.ContainsFunc(nodes, func(n node) bool { return !n.isStopWord && n.listSequences(false) != nil })
	if s.operator == listOperator && !b.matchAny && hasOtherItem {
		nodes = slices.DeleteFunc(nodes, func(n node) bool { return n.isStopWord })
	}
	if s.operator != "OR" && !containsAll(nodes, node.matchesAll) {
		nodes = slices.DeleteFunc(nodes, node.matchesAll)
	}
	if len(nodes) > 1 {
		nodes = []node{{operator: s.operator, children: nodes}}
	}
	if len(nodes) == 1 && s.isNegated {
		nodes[0].isNegated, nodes[0].isStopWord = !nodes[0].isNegated, false
	}
	return nodes
}

func (b *treeBuilder) buildLeaf(s syntax, isTitleOnly, isExcluded bool) []node {
	text, isPrefix := s.text, !s.isQuoted && strings.HasSuffix(s.text, "*")
	if isPrefix {
		text = strings.TrimRight(text, "*")
	}
	isStar := isPrefix && text == "" && !isTitleOnly
	b.hasStarOrNot, b.hasTextToFind = b.hasStarOrNot || isStar && !isExcluded, b.hasTextToFind || !isStar && !isExcluded
	if isStar && !s.hasHyphen {
		// Every document lacks a term that is not UTF-8.
		absent := sequence{Sequence: analysis.Sequence{Terms: []analysis.QueryTerm{{Text: "\xfe*"}}}}
		return []node{{sequences: []sequence{absent}, isStar: true, isNegated: true, isPhrase: true}}
	}
	analyzed := b.scheme.AnalyzeQuery(text, isPrefix)
	leaf := node{isPhrase: s.isQuoted, isStopWord: analyzed.IsOptional && !s.isQuoted && !isTitleOnly && !s.hasHyphen}
	for _, alternative := range analyzed.Alternatives {
		leaf.sequences = append(leaf.sequences, sequence{alternative, isTitleOnly})
	}
	if leaf.sequences == nil {
		return nil
	}
	return []node{leaf}
}

func (n node) matchesAll() bool { return n.isStar && n.isNegated }

// isWord reports whether n consists of words alone, so that the operator "or" does not require it.
func (n node) isWord() bool {
	return !n.isNegated && !n.isPhrase && n.operator != "AND" && containsAll(n.children, node.isWord)
}

// splitWords lets each token of a word, as it was typed, match by itself.
func (n *node) splitWords() {
	for i := range n.children {
		n.children[i].splitWords()
	}
	if n.sequences != nil {
		var tokens []sequence
		for _, token := range splitSequence(n.sequences[0].Sequence) {
			tokens = append(tokens, sequence{token, n.sequences[0].isTitleOnly})
		}
		n.sequences = append(tokens, n.sequences[1:]...)
	}
}

// listSequences returns the sequences under an even number of negations, or an odd number if isExcluded.
func (n node) listSequences(isExcluded bool) (sequences []sequence) {
	if isExcluded = isExcluded != n.isNegated; !isExcluded {
		sequences = slices.Clone(n.sequences)
	}
	for _, child := range n.children {
		sequences = append(sequences, child.listSequences(isExcluded)...)
	}
	return sequences
}

// splitSequence returns a sequence for each term of whole.
func splitSequence(whole analysis.Sequence) (parts []analysis.Sequence) {
	for _, term := range whole.Terms {
		parts = append(parts, analysis.Sequence{Terms: []analysis.QueryTerm{{Text: term.Text}}})
	}
	parts[len(parts)-1].Prefix = whole.Prefix
	return parts
}

func parseQuery(scheme *analysis.Scheme, text string, matchAny bool) query {
	builder := treeBuilder{scheme: scheme, matchAny: matchAny}
	q := query{matchAny: matchAny, items: builder.buildNode(parseSyntax(scheme, text), false, false)}
	if len(q.items) == 1 && q.items[0].operator == listOperator && !q.items[0].isNegated {
		q.items = q.items[0].children
	}
	q.matchesNothing = q.listSequences() == nil && (builder.hasTextToFind || !builder.hasStarOrNot)
	isSeen := map[string]bool{}
	isNew := func(value any) bool {
		key := fmt.Sprintf("%#v", value)
		defer func() { isSeen[key] = true }()
		return !isSeen[key]
	}
	for i := range q.items {
		if matchAny && q.items[i].isWord() {
			q.items[i].splitWords()
		}
	}
	q.items = slices.DeleteFunc(q.items, func(n node) bool { return matchAny && n.isWord() && !isNew(n.listSequences(false)) })
	for _, s := range q.listSequences() {
		for _, part := range s.Parts {
			s.Terms = slices.Concat([]analysis.QueryTerm{{Text: part.Text}, {Text: part.Pair}}, s.Terms)
		}
		for _, part := range splitSequence(s.Sequence) {
			switch {
			case part.Terms[0].Text+part.Prefix == "" || !isNew(part):
			case part.Prefix != "":
				q.scoredPrefixes = append(q.scoredPrefixes, part)
			default:
				q.scoredTerms = append(q.scoredTerms, part.Terms[0].Text)
			}
		}
	}
	return q
}

// listSequences returns the sequences that are not excluded.
func (q query) listSequences() []sequence { return node{children: q.items}.listSequences(false) }
